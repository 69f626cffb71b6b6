package controller

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/lab/cloud"
)

const testDoubt = 3 * time.Minute

var (
	errServer   = errors.New("InternalError")
	errRejected = fmt.Errorf("%w: InvalidParameterValue", provider.ErrRejected)
)

// ec2Rig is a rig whose cloud has EC2's terms. Each function may fail a call before it reaches the cloud.
type ec2Rig struct {
	*rig
	launch  func(provider.Request) error
	release func(ids []string) error
	list    func() error
	// outcome may replace the reply to a launch that has reached the cloud.
	outcome func(provider.Request, provider.Outcome) (provider.Outcome, error)
	sent    []provider.Request
}

func onEC2(t *testing.T, s store.Settings) *ec2Rig {
	t.Helper()
	e := new(ec2Rig)
	e.heal()
	for i := range s.Catalog.Types {
		s.Catalog.Types[i].InstanceTypes = []string{s.Catalog.Types[i].Name + ".large"}
	}
	newRigOn(t, 1, s, &cloud.Habits{}, func(r *rig) {
		e.rig, r.wrap = r, func(env node.Env, p provider.Provider) provider.Provider { return ec2Like{p, env, e} }
	})
	e.await("the first pool", time.Minute, e.steady)
	return e
}

func (e *ec2Rig) heal() {
	e.launch, e.release, e.list = func(provider.Request) error { return nil }, func([]string) error { return nil }, func() error { return nil }
	e.outcome = func(_ provider.Request, o provider.Outcome) (provider.Outcome, error) { return o, nil }
}

// failType fails every launch of one type.
func (e *ec2Rig) failType(machineType string, err error) {
	e.launch = func(r provider.Request) error {
		if r.Type == machineType {
			return err
		}
		return nil
	}
}

func (e *ec2Rig) newLeader() {
	old := e.leader()
	old.member.Yield()
	e.await("another leader", 10*time.Second, func() bool { return e.leader() != old })
}

func (e *ec2Rig) awaitRating(qps float64, within time.Duration) {
	e.t.Helper()
	e.await(fmt.Sprint("a rating of ", qps), within, func() bool { return e.latest().RatedQPS >= qps })
}

type ec2Like struct {
	provider.Provider
	env node.Env
	rig *ec2Rig
}

func (p ec2Like) failed(err error, done func()) bool {
	if err != nil {
		p.env.NewTimer(done).Set(p.env.Now() + 30*time.Millisecond)
	}
	return err != nil
}

func (ec2Like) Terms() *provider.Terms {
	return &provider.Terms{ByInstanceType: true, Uncapped: true, Lag: time.Minute, Doubt: testDoubt}
}

func (p ec2Like) Launch(r provider.Request, expires time.Duration, done rentDone) {
	p.rig.sent = append(p.rig.sent, r)
	if err := p.rig.launch(r); p.failed(err, func() { done(provider.Outcome{}, err) }) {
		return
	}
	p.Provider.Launch(r, expires, func(o provider.Outcome, err error) {
		if err == nil {
			o, err = p.rig.outcome(r, o)
		}
		done(o, err)
	})
}

func (p ec2Like) Withdraw(r provider.Request, done rentDone) { p.Launch(r, node.Never, done) }

func (p ec2Like) Release(ids []string, done func([]string, error)) {
	if err := p.rig.release(ids); !p.failed(err, func() { done(nil, err) }) {
		p.Provider.Release(ids, done)
	}
}

func (p ec2Like) List(page string, done func(provider.Page, error)) {
	if err := p.rig.list(); !p.failed(err, func() { done(provider.Page{}, err) }) {
		p.Provider.List(page, func(got provider.Page, err error) { got.Terms = *p.Terms(); done(got, err) })
	}
}

func (p ec2Like) Ping(done func(error), ids ...string) {
	if err := p.rig.list(); len(ids) > 0 || !p.failed(err, func() { done(err) }) {
		p.Provider.Ping(done)
	}
}

// withType returns the leader's catalog with a change to the cheap type.
func (e *ec2Rig) withType(change func(*catalog.Type)) *catalog.Catalog {
	c := e.leader().Config().Settings.Catalog
	c.Types = slices.Clone(c.Types)
	change(c.Type("cheap"))
	return &c
}
