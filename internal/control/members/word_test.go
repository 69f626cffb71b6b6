package members_test

import (
	"errors"
	"maps"
	"testing"
	"time"

	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
)

func (c *cluster) subjects() *members.Subjects { return c.controllers[c.leader()].Members().Subjects() }

func (c *cluster) awaitNeedOfTheWord() {
	c.t.Helper()
	c.await("asking for the word", 15*time.Second, func() bool { change := c.underWay(); return change != nil && change.NeedsOperator })
	c.RunFor(2 * time.Second)
}

func TestAForgetThatWasHeldUpEndsNoLaterWait(t *testing.T) {
	replace := func(c *cluster, names ...string) {
		maps.Copy(c.folders, newFolders(len(names)))
		c.start(names...)
		c.RunFor(3 * time.Second)
	}
	for name, then := range map[string]struct{ before, after func(*cluster) }{
		"nothing waited":    {func(*cluster) {}, func(c *cluster) { replace(c, "r0", "r1") }},
		"others waited":     {func(c *cluster) { replace(c, "r0", "r1") }, func(c *cluster) { replace(c, "r0", "r1") }},
		"one was copying":   {func(c *cluster) { replace(c, "r0") }, func(c *cluster) { c.nodes["r1"].Pause() }},
		"another leader is": {func(c *cluster) { replace(c, "r0", "r1") }, func(c *cluster) { c.start("c0", "c1", "c2") }},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWith(t, 1, 3, 1, newFolders(3))
			then.before(c)
			heldUp := members.Edit{Forget: true, About: c.subjects()}
			then.after(c)
			c.awaitNeedOfTheWord()
			if err := c.edit(heldUp); !errors.Is(err, members.ErrOutdated) {
				t.Fatalf("the word that was held up got: %v", err)
			}
			c.RunFor(2 * registrar.LookBack)
			c.expect("d0", 7, unknown)
			timely := members.Edit{Forget: true, About: c.subjects()}
			c.RunFor(time.Minute) // in which nothing changes
			c.must(c.edit(timely))
			c.RunFor(2 * registrar.LookBack)
			c.expect("d0", 8, won)
		})
	}
}

func TestAForgetWhoseQuestionWasHeldUpIsNotAboutLaterRegistrars(t *testing.T) {
	c := newClusterWith(t, 1, 3, 1, newFolders(3))
	given := c.Now()
	c.RunFor(5 * time.Second)
	maps.Copy(c.folders, newFolders(2))
	c.start("r0", "r1")
	c.awaitNeedOfTheWord()
	word := members.Edit{Forget: true}
	if _, err := word.GivenAgo(*c.subjects(), c.Now()-given); !errors.Is(err, members.ErrOutdated) {
		t.Errorf("the earlier word got: %v", err)
	}
	if _, err := word.GivenAgo(*c.subjects(), time.Second); err != nil {
		t.Errorf("a later word got: %v", err)
	}
}

func TestAReleaseThatWasHeldUpReleasesNoGatewayThatFellSilentLater(t *testing.T) {
	for _, losePower := range [][]string{nil, {"r0", "r1"}} {
		c := newClusterWith(t, 1, 3, 3, newFolders(3))
		heldUp := members.Edit{ReleaseIDs: true, About: c.subjects()}
		c.pauseWithAnAnswer(7)
		for _, name := range losePower {
			c.folders[name].(*folder).reboots++
			c.start(name)
		}
		c.RunFor(time.Minute)
		isKept := func() bool {
			c.RunFor(5 * time.Second)
			return c.underWay() != nil || c.controllers[c.leader()].Members().Registrars(nil)[0].KeptIDs > 0
		}
		c.must(c.edit(heldUp))
		if !isKept() {
			t.Errorf("with %v out of power, the word that was held up has released it", losePower)
		}
		c.must(c.edit(members.Edit{ReleaseIDs: true, About: c.subjects()}))
		if isKept() {
			t.Errorf("with %v out of power, a later word has not released it", losePower)
		}
	}
}
