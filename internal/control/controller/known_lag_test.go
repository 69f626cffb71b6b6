package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/lab/cloud"
	"larkspur/lab/known"
)

// unclaiming is a cloud on which the tag's first token is free, as EC2 is after an earlier release, or once it has forgotten the token.
type unclaiming struct{ provider.Provider }

func (p unclaiming) Launch(r provider.Request, expires time.Duration, done rentDone) {
	r.First = false
	p.Provider.Launch(r, expires, done)
}

// The rig fails at a rent over the budget.
func TestKnownIssueAClusterThatIsFoundedAnewCountsUnlistedMachinesThatLeftNoToken(t *testing.T) {
	known.Issue(t, "every answer of the cloud's is that of a first start, which must not wait for the listings")
	r := newRigOn(t, 1, settings(40, 0), &cloud.Habits{ListLag: time.Hour}, func(r *rig) {
		r.wrap = func(_ node.Env, p provider.Provider) provider.Provider { return unclaiming{p} }
	})
	r.await("the first pool", 10*time.Second, r.steady)
	r.foundAnew()
	r.RunFor(time.Minute)
}

func TestKnownIssueADispatcherThatReplacesAllOthersUnderANewNameHoldsUpNoLaunch(t *testing.T) {
	known.Issue(t, "the others may only be cut off, and would then vouch to old disks that nothing was launched")
	r := newRigOn(t, 1, settings(40, 1000), &cloud.Habits{ListLag: time.Hour})
	r.await("the first pool", 10*time.Second, r.steady)
	for _, d := range r.dispatchers {
		d.node.Kill()
	}
	r.addDispatcher()
	r.RunFor(time.Second)
	r.launchFor(0, 20*time.Second)
}
