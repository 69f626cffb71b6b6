package members_test

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/members"
)

func TestNoControllerIsRemovedUntilHalfOfTheDispatchersKnowThoseThatStay(t *testing.T) {
	for _, e := range []members.Edit{{Remove: "c2", Add: "c4"}, {Remove: "c2"}} {
		c := newCluster(t, 1, 3, 2)
		heal := c.cut("d0", names("c", 5)...)
		c.cut("d1", names("c", 5)...)
		c.start("c3", "c4")
		c.must(c.edit(members.Edit{Role: node.Controller, Add: "c3"}))
		c.await("added", time.Minute, func() bool { return !c.saved.Settings.Members.Changing() })
		e.Role = node.Controller
		c.must(c.edit(e))
		c.RunFor(20 * time.Second)
		if c.controllers["c2"].Member().Removed() || c.waitsFor() != "d0, d1 to hear of it" {
			t.Fatalf("%v: c2 says %q, and the change waits for %q", e, c.controllers["c2"].Status().Recovering, c.waitsFor())
		}
		heal()
		c.awaitEnd()
	}
}

// Of its seeds only c0 runs. That follows in one case, and in the other it leads and then stops.
func TestOneSeedIsEnoughAfterARestoreIntoEmptyFolders(t *testing.T) {
	for _, leader := range []string{"c3", "c0"} {
		c := newCluster(t, 1, 3, 1)
		c.kill("c0", "c1", "c2", "d0")
		c.restore("c0", 3)
		restored := []string{"c0", "c3", "c4"}
		for i, name := range restored {
			opts := c.controllerOptions(name)
			opts.Consensus.Peers, opts.Consensus.Index, opts.Consensus.NewCluster = restored, i, false
			c.nodes[name] = c.Start(peer(name))
			var err error
			c.controllers[name], err = controller.New(c.nodes[name], opts)
			c.must(err)
		}
		c.RunFor(20 * time.Second)
		c.controllers[leader].Member().AskToLead()
		c.await("handed over", time.Second, func() bool { return c.leader() == leader })
		c.start("d0")
		c.await("configured", time.Second, func() bool { return c.dispatchers["d0"].snapshot != nil })
		c.kill("c0")
		c.RunFor(5 * time.Second)
		c.must(c.edit(members.Edit{Forget: true}))
		c.await("up to date", 5*time.Second, func() bool { return c.dispatchers["d0"].snapshot.Version == c.saved.Version.Number })
	}
}

// c3 was removed before the restore, and runs again with its disk.
func TestARosterThatARestoreGaveUpKeepsNoEmptyControllerOut(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start("c3")
	c.change("", "c3")
	c.change("c3", "")
	c.kill(names("c", 4)...)
	c.restore("c0", 3)
	delete(c.disks, "c1")
	delete(c.disks, "c2")
	c.start(firstControllers...)
	c.RunFor(20 * time.Second)
	c.start("c3")
	c.kill("c2")
	delete(c.disks, "c2")
	c.start("c2")
	heal := c.cut("c2", "c0", "c1")
	c.RunFor(3 * time.Second)
	heal()
	c.await("recovered", 20*time.Second, func() bool { return c.controllers["c2"].Status().Recovering == "" })
}

func TestNoClusterIsFoundedWhileItsRegistrarsHaveALeader(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	opts := c.controllerOptions("c3")
	opts.Consensus.NewCluster = true
	c.nodes["c3"] = c.Start(peer("c3"))
	stray, err := controller.New(c.nodes["c3"], opts)
	c.must(err)
	founded := func() bool { return stray.Member().Status().Recovering == "" }
	if c.RunUntil(c.Now()+30*time.Second, founded) {
		t.Fatal("it founded a cluster beside the running one")
	}
	c.kill(firstControllers...)
	if c.RunUntil(c.Now()+30*time.Second, founded) {
		t.Fatal("it founded a cluster while the other's controllers were down")
	}
	c.kill("c3")
	stray, err = controller.New(c.Start(peer("c3")), opts)
	c.must(err)
	c.await("founded", 30*time.Second, founded)
}
