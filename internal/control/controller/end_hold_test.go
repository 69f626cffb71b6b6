package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
)

// lingering is a cloud whose instances count for a time after their end, as Pods do.
type lingering struct {
	provider.Provider
	hold time.Duration
}

func (p lingering) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) {
		got.Terms.Hold = p.hold
		done(got, err)
	})
}

func TestAnEndedMachineKeepsItsMoneyThroughTheHold(t *testing.T) {
	t.Parallel()
	const hold = 3 * time.Minute
	r := newRigOn(t, 1, settings(30, 0), &cloud.Habits{}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return lingering{p, hold} }
	})
	r.RunFor(2 * hold)
	r.reclaim(0.5, 0, 0)
	r.RunFor(20 * time.Second)
	r.leader().member.Yield()
	r.RunFor(hold - 21*time.Second)
	r.expect(r.count(cloud.Rented) == 30, "replacements were rented during the hold")
	r.await("the replacements", 30*time.Second, func() bool { return len(r.live) == 30 })

	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(hold)
	r.expect(r.cutPending && len(r.live) == 0, "the machines must go at once, and the cut must wait for their hold")
	r.await("the cut", 10*time.Second, func() bool { return !r.cutPending })
}

// noticing lets a test give the notices.
type noticing struct {
	provider.Provider
	notice *func(provider.Notice)
}

func (p noticing) Watch(notice func(provider.Notice)) {
	if notice != nil {
		*p.notice = notice
	}
}

// An outdated Pod has a long notice, and may then be evicted.
func TestTheEarliestEndOfSeveralNoticesCounts(t *testing.T) {
	var notice func(provider.Notice)
	r := newRigOn(t, 1, settings(30, 0), &cloud.Habits{}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return noticing{p, &notice} }
	})
	r.RunFor(time.Minute)
	l := r.leader().leader
	for _, left := range []time.Duration{time.Hour, time.Minute, time.Hour} {
		notice(provider.Notice{ID: "pod", Left: left})
	}
	at, _ := l.ledger.ReclaimAt("pod")
	r.expect(at == l.env.Now()+time.Minute, "the notice ends in %v", at-l.env.Now())
}
