package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/cloud"
	"larkspur/lab/virtual"
)

// The rig fails at a rent over the budget.
func TestAFlagThatWasLeftInPlaceMakesNoSecondClusterTheFirst(t *testing.T) {
	t.Parallel()
	for _, isLate := range []bool{false, true} {
		s := quick(10, 0)
		s.Registrars = []string{"r0"}
		r := newRigOn(t, 1, s, &cloud.Habits{ListLag: time.Minute}, func(r *rig) { r.givenTag, r.saysFirst = true, true })
		n := r.world.Start(node.Peer{Role: node.Registrar, Name: "r0"})
		_, err := registrar.New(n, registrar.Options{Listen: "r0", MaxKeys: 1 << 22})
		r.must(err)
		r.await("the first rent", 10*time.Second, func() bool { return r.billed > 0 })
		if isLate {
			n.Pause()
		}
		r.secret = "another"
		r.foundAnew()
		r.RunFor(30 * time.Second)
		n.Resume()
		r.RunFor(time.Minute)
		r.expect(r.leader().Config().Counted() && r.leader().Config().Predecessors.Bill > 0, "the second cluster hasn't counted the first one's machines")
	}
}

// The rig fails at a rent over the budget. Only r2 remembers the first cluster, and it is late.
func TestBlankRegistrarsDoNotVouchForAFirstCluster(t *testing.T) {
	t.Parallel()
	s := quick(10, 0)
	s.Registrars = []string{"r0", "r1", "r2"}
	r := newRigOn(t, 1, s, &cloud.Habits{ListLag: time.Minute}, func(r *rig) { r.givenTag, r.saysFirst = true, true })
	start := func(name string) *virtual.Node {
		n := r.world.Start(node.Peer{Role: node.Registrar, Name: name})
		_, err := registrar.New(n, registrar.Options{Listen: name, MaxKeys: 1 << 22})
		r.must(err)
		return n
	}
	r0, r1, r2 := start("r0"), start("r1"), start("r2")
	r.await("the first rent", 10*time.Second, func() bool { return r.billed > 0 })
	r2.Pause()
	r0.Kill()
	r1.Kill()
	r.secret = "another"
	r.foundAnew()
	start("r0")
	start("r1")
	r.RunFor(30 * time.Second)
	r2.Resume()
	r.RunFor(time.Minute)
	r.expect(r.leader().Config().Counted() && r.leader().Config().Predecessors.Bill > 0, "the second cluster hasn't counted the first one's machines")
}
