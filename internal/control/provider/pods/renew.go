package pods

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// A Pod is outdated once its PodTemplate has changed. It then gets a long notice, so the controller replaces it as it does a machine
// that is to be reclaimed: within the budget, and before the release where the budget allows.

const (
	// renewNotice is longer than any boot.
	renewNotice = time.Hour
	// One in renewPart of a template's Pods is replaced at a time, as in a Deployment.
	renewPart = 4
)

// revisionOf changes whenever the Pods that a template makes do.
func revisionOf(template *object) string { return digest(template.Object["template"]) }

// renew gives notice to each template's next batch of outdated Pods, if it is due.
func (p *Provider) renew(ctx context.Context) (failures error) {
	if p.newTerm.Swap(false) {
		clear(p.tried)
	}
	byTemplate := map[string][]pod{}
	now := p.env.Now()
	// One that has outlasted its grace period is on a lost node, and may never go.
	for _, k := range p.table.find(func(k *pod) bool { return k.live() && k.template != "" && k.killAt > now-callTimeout }) {
		byTemplate[k.template] = append(byTemplate[k.template], k)
	}
	for name, pods := range byTemplate {
		template, err := p.api.templates.Get(ctx, name, meta.GetOptions{})
		if err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		revision := revisionOf(template)
		for _, k := range nextBatch(pods, revision, p.tried[name] == revision) {
			p.tried[name] = revision
			p.table.outdate(k.uid)
		}
	}
	return failures
}

// nextBatch returns which of a template's live Pods to replace now. Tried says that a batch has already made way for this revision.
// A batch waits until the last has gone and its replacements are ready, so a template that doesn't work costs only one.
// Notices aren't saved, so a term's first batch waits for no replacement: it may be the batch that they are for.
func nextBatch(pods []pod, revision string, tried bool) (outdated []pod) {
	works := false
	for _, k := range pods {
		switch {
		case k.warned(), tried && k.revision == revision && !k.cameUp:
			return nil
		case k.revision == revision:
			works = true
		default:
			outdated = append(outdated, k)
		}
	}
	if tried && !works {
		return nil
	}
	// A new leader picks the same ones.
	slices.SortFunc(outdated, func(a, b pod) int { return strings.Compare(a.name, b.name) })
	return outdated[:min(len(outdated), (len(pods)+renewPart-1)/renewPart)]
}

func (t *table) outdate(uid types.UID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if k := t.pods[uid]; k != nil {
		t.warnOf(k, t.env.Now()+renewNotice)
	}
}
