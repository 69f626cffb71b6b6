package pods

import (
	"context"
	"slices"
	"time"

	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

const (
	// releaseGrace is the grace period of a Pod that the controller releases. Its worker has no batches left, and a budget cut may be waiting.
	releaseGrace = 2 * time.Second
	// endWait is how long a release waits for its Pods to end, and endPoll how often it looks at the table meanwhile.
	endWait, endPoll = releaseGrace + 2*time.Second, 50 * time.Millisecond
)

// Release implements provider.Provider. A Pod has ended only once its kubelet says so, since until then it keeps its node.
func (p *Provider) Release(ids []string, done func(ended []string, err error)) {
	ids = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return !p.ownName.MatchString(id) })
	mark := p.mark
	call(p, callTimeout, func(ctx context.Context) ([]string, error) {
		going, err := p.liveAmong(ctx, ids)
		if err != nil {
			return nil, err
		}
		err = p.releaseLanes.each(len(going), func(i int) error { return p.delete(ctx, going[i]) })
		if err == nil && len(going) > 0 {
			p.markRelease(ctx, going[0].request, mark)
		}
		hasEnded := func(k pod) bool { return !p.table.get(k.uid).live() }
		going = slices.DeleteFunc(going, hasEnded)
		mayYetEnd := func() bool { return len(going) > 0 && p.following() }
		for limit := time.Now().Add(endWait); err == nil && mayYetEnd() && time.Now().Before(limit); {
			time.Sleep(endPoll)
			going = slices.DeleteFunc(going, hasEnded)
		}
		left := byName(going)
		return slices.DeleteFunc(ids, func(id string) bool { return left[id].live() }), err
	}, done)
}

// liveAmong returns the Pods that aren't known to have ended, of some instances.
func (p *Provider) liveAmong(ctx context.Context, ids []string) ([]pod, error) {
	wanted := map[string]bool{}
	for _, id := range ids {
		wanted[id] = true
	}
	known := byName(p.table.find(func(k *pod) bool { return wanted[k.name] && k.instance != nil }))
	unknown := slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return known[id].instance != nil })
	err := p.releaseLanes.each(len(unknown), func(i int) error { return p.lookUp(ctx, unknown[i]) })
	return p.table.find(func(k *pod) bool { return wanted[k.name] && k.live() }), err
}

// delete deletes just that Pod, and no other that has its name.
func (p *Provider) delete(ctx context.Context, k pod) error {
	options := meta.DeleteOptions{GracePeriodSeconds: new(int64(releaseGrace / time.Second)), Preconditions: &meta.Preconditions{UID: &k.uid}}
	err := p.api.pods.Delete(ctx, k.name, options)
	if apierrors.IsNotFound(err) || apierrors.IsConflict(err) {
		return p.lookUp(ctx, k.name)
	}
	return err
}
