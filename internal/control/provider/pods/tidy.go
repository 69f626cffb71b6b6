package pods

import (
	"context"
	"errors"
	"slices"
	"time"

	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
)

// keepFor is how long after its hold an ended Pod is still listed, and a failed one is kept for its logs. A receipt
// outlasts its Pods by as long. Every call that was open by then has timed out.
const keepFor = 2 * callTimeout

// startTidying has the leader replace outdated Pods and remove what is no longer needed, given all the receipts.
// Nothing waits for that, and what fails is tried again after the next listing.
func (p *Provider) startTidying(receipts []*receipt) {
	if !p.watching.Load() || p.tidying.Swap(true) {
		return
	}
	go func() {
		defer p.tidying.Store(false)
		ctx, cancel := context.WithTimeout(p.ctx, callTimeout)
		defer cancel()
		if err := errors.Join(p.renew(ctx), p.deleteStrays(ctx, receipts), p.tidy(ctx, receipts)); err != nil {
			p.env.Log().Debug("cannot tidy the Pods and receipts", "err", err)
		}
	}()
}

func (p *Provider) tidy(ctx context.Context, receipts []*receipt) error {
	now := p.env.Now()
	done := func(k *pod) bool { return k.ended() && now-k.endedAt > p.opts.Hold+keepFor }
	unwanted := p.table.find(func(k *pod) bool { return !k.gone && done(k) })
	err := p.launchLanes.each(len(unwanted), func(i int) error { return p.delete(ctx, unwanted[i]) })

	spentSince := map[string]time.Duration{}
	for _, c := range receipts {
		if slices.ContainsFunc(c.Pods, func(line receiptLine) bool { return !line.Done }) {
			err = errors.Join(err, p.markDone(ctx, c, done))
			continue
		}
		name := c.stored.GetName()
		since, known := p.spentSince[name]
		if !known {
			since = now
		}
		spentSince[name] = since
		if now-since > keepFor {
			err = errors.Join(err, p.api.configMaps.Delete(ctx, name, *meta.NewPreconditionDeleteOptions(string(c.stored.GetUID()))))
		}
	}
	p.spentSince = spentSince
	if err == nil { // or else a receipt may still name one, and its hold would begin again
		p.table.forget(func(k *pod) bool { return k.gone && done(k) })
	}
	return err
}

// markDone notes in a receipt which of its Pods are gone and done with.
func (p *Provider) markDone(ctx context.Context, c *receipt, done func(*pod) bool) error {
	changed := false
	for i, line := range c.Pods {
		if k := p.table.get(line.UID); !line.Done && k.gone && done(&k) {
			c.Pods[i].Done, changed = true, true
		}
	}
	if !changed {
		return nil
	}
	c.stored.Object["data"] = c.data()
	_, err := p.api.configMaps.Update(ctx, c.stored, meta.UpdateOptions{})
	return err
}
