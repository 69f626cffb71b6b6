package pods

import (
	"context"
	"time"
)

// A stray is a gated Pod that no receipt will name. A create that was held up leaves one. So does a launch whose request is lost
// in a restore, and that request never gets a receipt.

// strayAfter is how long a gated Pod is kept once no launch is working on its request. The leader repeats a launch within 1.5 s,
// and a new epoch begins to after listLag. A Pod that is deleted too soon is only made again.
const strayAfter = 10 * time.Second

// deleteStrays is given all the receipts, which the table has read.
func (p *Provider) deleteStrays(ctx context.Context, receipts []*receipt) error {
	decided := map[string]bool{}
	for _, c := range receipts {
		decided[c.stored.GetName()] = true
	}
	strays := p.table.markStrays(decided)
	return p.launchLanes.each(len(strays), func(i int) error { return p.delete(ctx, strays[i]) })
}

// markStrays returns the strays, given the requests that have a receipt. From then on no launch uses them, since their deletion
// could arrive after its receipt, and their money would then be held for nothing.
func (t *table) markStrays(decided map[string]bool) (strays []pod) {
	t.mu.Lock()
	defer t.mu.Unlock()
	now := t.env.Now()
	for _, k := range t.pods {
		abandoned := t.launches[k.request] == 0 && now-max(k.knownAt, k.soughtAt) > strayAfter
		if k.instance == nil && (decided[k.request] || abandoned) {
			k.stray = true
		}
		if k.stray && !k.gone {
			strays = append(strays, *k)
		}
	}
	return strays
}

// seek keeps a request's gated Pods for a launch, until that calls the result.
func (t *table) seek(request string) (end func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.launches[request]++
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.launches[request]--
		if t.launches[request] == 0 {
			delete(t.launches, request)
		}
		for _, k := range t.pods {
			if k.request == request {
				k.soughtAt = t.env.Now()
			}
		}
	}
}
