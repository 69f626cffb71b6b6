package members_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/control/consensus"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
)

// copyDisks returns the function that gives those controllers their present disks back.
func (c *cluster) copyDisks(names ...string) (putBack func()) {
	old := map[string]*consensus.MemoryDisk{}
	for _, name := range names {
		old[name] = c.disks[name].Copy()
	}
	return func() { maps.Copy(c.disks, old) }
}

// expectOut fails if one of those controllers takes part in the next half minute, or doesn't then say why.
func (c *cluster) expectOut(why string, names ...string) {
	c.t.Helper()
	takesPart := func(name string) bool { return c.controllers[name].Member().Status().Recovering == "" }
	c.RunUntil(30*time.Second, func() bool { return slices.ContainsFunc(names, takesPart) })
	for _, name := range names {
		if got := c.controllers[name].Member().Status().Recovering; !strings.Contains(got, why) {
			c.t.Fatalf("%s says %q, and should say %q", name, got, why)
		}
	}
}

var laterControllers = names("c", 6)[3:]

// startCutOff starts the first controllers where the later ones can't reach them.
func (c *cluster) startCutOff() {
	c.start(firstControllers...)
	for _, name := range firstControllers {
		c.cut(name, laterControllers...)
	}
}

// replaced returns a cluster whose first controllers have been replaced, are stopped, and have their disks from before that.
func replaced(t *testing.T) *cluster {
	c := newCluster(t, 1, 3, 2)
	putBack := c.copyDisks(firstControllers...)
	c.moveControllers()
	c.kill(firstControllers...)
	putBack()
	return c
}

func TestRemovedMembersWithOldDisksFormNoCluster(t *testing.T) {
	for name, before := range map[string]func(*cluster){
		"beside the present ones":       func(*cluster) {},
		"with only the registrars left": func(c *cluster) { c.kill("c3", "c4", "c5", "d0", "d1") },
		"with one registrar left":       func(c *cluster) { c.kill("c3", "c4", "c5", "d0", "d1", "r0", "r1") },
		"as the registrars restart":     func(c *cluster) { c.kill("d0", "d1"); c.start(firstRegistrars...) },
	} {
		t.Run(name, func(t *testing.T) {
			c := replaced(t)
			before(c)
			c.startCutOff()
			c.expectOut("these controllers were replaced", firstControllers...)
			c.kill(firstRegistrars...)
			c.expectOut("these controllers were replaced", firstControllers...)
		})
	}
}

func TestRemovedMembersThatReachNoRegistrarWait(t *testing.T) {
	c := replaced(t)
	c.startCutOff()
	for _, name := range firstControllers {
		c.cut(name, firstRegistrars...)
	}
	c.start("d0", "d1") // which know nothing then
	c.expectOut("waiting for registrar r0 or r1 or r2", firstControllers...)
}

func TestControllersThatARestoreElsewhereReplacedFormNoCluster(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.kill(firstControllers...)
	c.disks["c3"] = c.disks["c0"].Copy()
	c.restore("c3", 1)
	c.start("c3")
	c.RunFor(10 * time.Second)
	c.start("c0", "c1", "c2", "d0")
	c.expectOut("these controllers were replaced", firstControllers...)
}

func TestAOnceLoneMemberThatNobodyReachesDoesNotLead(t *testing.T) {
	defer func(flags []string) { firstControllers = flags }(firstControllers)
	firstControllers = []string{"c0"}
	c := newCluster(t, 1, 3, 1)
	putBack := c.copyDisks("c0")
	for _, name := range []string{"c3", "c4"} {
		c.start(name)
		c.change("", name)
	}
	c.kill("c0", "c3", "c4")
	putBack()
	c.start("c0", "d0")
	c.expectOut("these controllers were replaced", "c0")
	c.start("c3", "c4")
	c.await("caught up", time.Minute, func() bool { return len(c.controllers["c0"].Config().Settings.Members.Controllers) == 3 })
}

func TestAnOrdinaryRestartNeedsEitherTheRegistrarsOrTheDispatchers(t *testing.T) {
	for name, tc := range map[string]struct {
		stopped, restarted, silent []string
		within                     time.Duration
	}{
		"all is well":                 {within: 2200 * time.Millisecond},
		"no dispatcher":               {stopped: []string{"d0", "d1", "d2"}, silent: []string{"r0"}, within: 2200 * time.Millisecond},
		"no registrar":                {stopped: []string{"d0"}, silent: firstRegistrars, within: 2200 * time.Millisecond},
		"a power cut":                 {restarted: []string{"r0", "r1", "d0", "d1", "d2"}, silent: []string{"r2"}, within: 2500 * time.Millisecond},
		"nothing but the controllers": {stopped: []string{"r0", "r1", "r2", "d0", "d1", "d2"}, within: 2500 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 1, 3, 3)
			c.moveControllers()
			c.kill(firstControllers...)
			c.kill(tc.stopped...)
			c.start(tc.restarted...)
			for _, name := range tc.silent {
				c.nodes[name].Pause()
			}
			c.start(laterControllers...)
			c.await("recovered", tc.within, func() bool { return c.controllers["c3"].Status().Recovering == "" })
		})
	}
}

func TestAChangeOfControllersIsCompleteOnlyOnceItIsKnownOutsideTheLog(t *testing.T) {
	for _, paused := range [][]string{{"r0", "r1"}, {"d0", "d1"}} {
		c := newCluster(t, 1, 3, 3)
		for _, name := range paused {
			c.nodes[name].Pause()
		}
		for _, newcomer := range []string{"c3", "c4"} { // the first doesn't hold up the second
			c.start(newcomer)
			c.must(c.edit(members.Edit{Role: peer(newcomer).Role, Add: newcomer}))
			c.RunFor(20 * time.Second)
			if want := strings.Join(paused, ", ") + " to hear of it"; c.waitsFor() != want {
				t.Fatalf("it waits for %q, and not for %q", c.waitsFor(), want)
			}
		}
		c.nodes[paused[0]].Resume()
		c.awaitEnd()
	}
}

// Nothing that the old controllers reach remembers the change, so they do lead.
func TestThePresentControllersWinADispatcherBackFromReplacedOnes(t *testing.T) {
	c := replaced(t)
	c.kill(firstRegistrars...)
	c.startCutOff()
	c.start("d1")
	c.RunFor(15 * time.Second)
	misled := c.dispatchers["d1"].snapshot
	if misled == nil || len(misled.Controllers) > 0 {
		t.Fatal("d1 has no version of the old controllers'")
	}
	c.kill(firstControllers...)
	delete(c.disks, "c0")
	c.start("c0") // which refers d1 to the present ones
	c.RunFor(20 * time.Second)
	if why := c.controllers["c3"].Status().Recovering; why != "" {
		t.Fatalf("the present controllers say %q", why)
	}
	if got := c.dispatchers["d1"].snapshot.Controllers; !slices.Equal(slices.Sorted(slices.Values(got)), laterControllers) {
		t.Errorf("d1 has a version with the controllers %v", got)
	}
}

func TestKnownIssueRestartedRegistrarsServeWithNoLeaderAndHalfOfTheDispatchers(t *testing.T) {
	known.Issue(t, "their folders may be from before a handover, which the other half has heard of")
	c := newClusterWith(t, 1, 3, 2, newFolders(3))
	c.kill("c0", "c1", "c2", "d1")
	c.start("r0", "r1")
	c.RunFor(time.Minute)
	c.expect("d0", 7, won)
}

func TestIDsAreServedAsSoonAsTheRegistrarsMayAfterEveryNodeHasRestarted(t *testing.T) {
	c := newClusterWith(t, 1, 3, 1, newFolders(3))
	c.start("r0", "r1", "r2", "c0", "c1", "c2", "d0")
	c.RunFor(registrar.LookBack + 500*time.Millisecond)
	c.expect("d0", 7, won)
}
