package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

// restartLeaders restarts whichever controller leads, every 20 s for that long.
func (r *rig) restartLeaders(span time.Duration) {
	for end := r.Now() + span; r.Now() < end; {
		r.RunFor(20 * time.Second)
		r.leader()
		i := r.leading()
		r.nodes[i].Kill()
		r.start(i)
	}
	r.leader()
}

func TestTheWaitAfterARestoreOutlastsItsLeaders(t *testing.T) {
	t.Parallel()
	const lag = 100 * time.Second
	r := newRigOn(t, 1, settings(100, 2000), &cloud.Habits{ListLag: lag})
	r.await("the first pool", 10*time.Second, r.steady)
	r.restoreFrom(r.leader().Snapshot())
	rented := r.count(cloud.Rented)
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	r.restartLeaders(lag - 30*time.Second)
	r.expect(r.count(cloud.Rented) == rented, "it didn't wait")
	r.restartLeaders(time.Minute)
	r.expect(r.count(cloud.Rented) > rented, "it still waits")
}

func TestTheWaitAfterARestoreOutlastsACompactionOfTheLog(t *testing.T) {
	const lag = 100 * time.Second
	r := newRigOn(t, 1, settings(100, 2000), &cloud.Habits{ListLag: lag})
	r.await("the first pool", 10*time.Second, r.steady)
	r.restoreFrom(r.leader().Snapshot())
	rented := r.count(cloud.Rented)
	r.change(edits.Edit{DemandQPS: new(4000.0)})
	r.RunFor(time.Second)
	r.cloudNode.Pause() // so the leader's last word on the wait is that it is over
	r.RunFor(lag + waitsEvery)
	for range 600 {
		r.leader().propose(&store.Change{Learning: &store.Learning{}}, func(any, error) {})
		r.RunFor(time.Millisecond)
	}
	for i := range r.nodes {
		r.nodes[i].Kill()
		r.start(i)
		r.RunFor(3 * time.Second)
	}
	r.cloudNode.Resume()
	r.await("the machines", 10*time.Second, func() bool { return r.count(cloud.Rented) > rented })
}

// doubter is a provider whose cloud denies some instances.
type doubter struct {
	provider.Provider
	env   node.Env
	since map[string]time.Duration
}

func (p *doubter) flip(times map[string]time.Duration) map[string]time.Duration {
	flipped := map[string]time.Duration{}
	for id, t := range times {
		flipped[id] = p.env.Now() - t
	}
	return flipped
}

func (*doubter) Expect([]provider.Instance)                     {}
func (p *doubter) Denied() map[string]time.Duration             { return p.flip(p.since) }
func (p *doubter) ResumeDenied(denied map[string]time.Duration) { p.since = p.flip(denied) }

func TestTheWaitForAForgottenInstanceOutlastsItsLeaders(t *testing.T) {
	r := newRigOn(t, 1, settings(100, 2000), nil, func(r *rig) {
		r.wrap = func(env node.Env, p provider.Provider) provider.Provider { return &doubter{Provider: p, env: env} }
	})
	r.await("the first pool", 10*time.Second, r.steady)
	leaders := func() *doubter { return r.leader().opts.Provider.(*doubter) }
	leaders().ResumeDenied(map[string]time.Duration{"i-1": 0})
	began := r.Now()
	r.restartLeaders(3 * time.Minute)
	waited := leaders().Denied()["i-1"]
	r.expect(waited <= r.Now()-began && waited > (r.Now()-began)*9/10, "it has waited for %v of %v", waited, r.Now()-began)
}

// slowToRun is a provider whose instances are pending until a time.
type slowToRun struct {
	provider.Provider
	rig   *rig
	until time.Duration
}

func (p slowToRun) mark(instances []provider.Instance) {
	for i := range instances {
		instances[i].Age, instances[i].Pending = 0, p.rig.Now() < p.until
	}
}

func (p slowToRun) Launch(r provider.Request, expires time.Duration, done rentDone) {
	p.Provider.Launch(r, expires, func(o provider.Outcome, err error) { p.mark(o.Instances); done(o, err) })
}

func (p slowToRun) List(page string, done func(provider.Page, error)) {
	p.Provider.List(page, func(got provider.Page, err error) { p.mark(got.Instances); done(got, err) })
}

func TestTheMinimumBillRunsFromWhenAnInstanceRuns(t *testing.T) {
	r := newRigOn(t, 1, settings(100, 2000), &cloud.Habits{MinimumBill: time.Minute}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return slowToRun{p, r, 40 * time.Second} }
	})
	r.RunFor(45 * time.Second)
	r.change(edits.Edit{Budget: new(catalog.Money(0))})
	r.RunFor(50 * time.Second)
	r.expect(r.cutPending, "the money is free while the cloud still bills")
	r.await("the cut", 10*time.Second, func() bool { return !r.cutPending })
}
