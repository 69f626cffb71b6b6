package pods

import (
	"context"
	"slices"
	"strings"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/internal/control/provider"
)

// List implements provider.Provider. The first page brings the table up to date, and each is named by the ID that it comes after.
func (p *Provider) List(after string, done func(provider.Page, error)) {
	call(p, callTimeout, func(ctx context.Context) (provider.Page, error) {
		if after == "" {
			if err := p.refresh(ctx); err != nil {
				return provider.Page{}, err
			}
		}
		return p.page(after), nil
	}, done)
}

func (p *Provider) page(after string) provider.Page {
	rest := p.table.find(func(k *pod) bool { return k.instance != nil && k.name > after })
	slices.SortFunc(rest, func(a, b pod) int { return strings.Compare(a.name, b.name) })
	page := provider.Page{Terms: p.terms}
	if len(rest) > pageSize {
		rest, page.Next = rest[:pageSize], rest[pageSize-1].name
	}
	for _, k := range rest {
		instance := *k.instance
		instance.Ended, instance.Age = k.ended(), p.env.Now()-k.knownAt
		page.Instances = append(page.Instances, instance)
	}
	return page
}

// refresh puts into the table every machine that was launched before it began. It reads those from the receipts, which take a
// fiftieth of the Pods' bytes. So a watch that lags can show an end late, and can never hide a machine.
func (p *Provider) refresh(ctx context.Context) error {
	var receipts []*receipt
	_, err := listAll(ctx, p.api.configMaps, p.ours(), func(o *object) {
		if c, err := readReceipt(o); err == nil { // one that has been spoilt lifts no gate, and its Pods speak for themselves
			p.table.readReceipt(c)
			receipts = append(receipts, c)
		}
	})
	if err == nil && !p.following() {
		_, err = p.listPods(ctx)
	}
	if err != nil {
		return err
	}
	// The watch will say nothing of a Pod that had gone before it began.
	unseen := p.table.find(func(k *pod) bool { return !k.seen && !k.gone })
	if err := p.listLanes.each(len(unseen), func(i int) error { return p.lookUp(ctx, unseen[i].name) }); err != nil {
		return err
	}
	p.startTidying(receipts)
	return nil
}

// listPods reads all of the cluster's Pods, and returns the version from which a watch can go on.
func (p *Provider) listPods(ctx context.Context) (version string, err error) {
	began, listed := p.env.Now(), map[types.UID]bool{}
	version, err = listAll(ctx, p.api.pods, p.ours(), func(o *object) { listed[p.table.readPod(o).uid] = true })
	if err == nil {
		p.table.noteAbsent(began, func(k *pod) bool { return !listed[k.uid] })
	}
	return version, err
}

// lookUp reads the Pod that has a name now, if it is the cluster's. Any other that had the name is gone.
func (p *Provider) lookUp(ctx context.Context, name string) error {
	began := p.env.Now()
	stored, err := p.api.pods.Get(ctx, name, meta.GetOptions{})
	if err != nil && !apierrors.IsNotFound(err) {
		return err
	}
	var present types.UID
	if err == nil && p.owns(stored) {
		present = p.table.readPod(stored).uid
	}
	p.table.noteAbsent(began, func(k *pod) bool { return k.name == name && k.uid != present })
	return nil
}
