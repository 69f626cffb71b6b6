package members_test

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/registrar"
)

const won, duplicate, unknown = registrar.Won, registrar.Duplicate, registrar.Unknown

// stream has every dispatcher reserve a new key every few milliseconds.
func (c *cluster) stream() {
	for _, name := range names("d", len(c.dispatchers)) {
		c.reserve(name, 1<<32+uint64(len(c.attempts)))
	}
	c.At(c.Now()+7*time.Millisecond, c.stream)
}

func TestNoReservationFailsWhileEveryMemberMoves(t *testing.T) {
	for _, dead := range []string{"", "r0", "r1"} {
		c := newCluster(t, 1, 3, 2)
		c.kill(dead)
		c.RunFor(time.Second)
		c.stream()
		order := []string{"r0", "r1", "r2", "c0", "c1", "c2"}
		for i, old := range order {
			newcomer := names(old[:1], 9)[3+i]
			c.start(newcomer)
			c.change(old, newcomer)
			c.RunFor(10 * time.Millisecond)
			c.kill(old)
		}
		for _, a := range c.attempts[:len(c.attempts)-10] {
			if a.verdict != won {
				t.Fatalf("with %q dead, a key that was sent at %v ended %v", dead, a.sent, a.verdict)
			}
		}
		c.RunFor(5 * time.Second)
		if got := c.dispatchers["d0"].snapshot; got.Version != c.saved.Version.Number || !slices.Equal(got.Registrars, []string{"r3", "r4", "r5"}) {
			t.Errorf("d0 has version %d of %d, with %v", got.Version, c.saved.Version.Number, got.Registrars)
		}
	}
}

func TestANewcomerKnowsTheIDsFromBeforeIt(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.cut("d0", "r0", "c0", "c1", "c2")
	c.cut("d1", "r1")
	c.RunFor(3 * time.Second)
	c.reserve("d0", 7)
	c.change("r2", "r3")
	if c.attempts[0].verdict != won {
		t.Fatal("the first attempt didn't win")
	}
	c.expect("d1", 7, duplicate, unknown)
	c.expect("d1", 8, won)
}

func TestThoseThatStayInAShorterListKnowEveryID(t *testing.T) {
	c := newCluster(t, 1, 3, 2)
	c.cut("d0", "r0")
	c.expect("d0", 7, won)
	c.change("r2", "")
	c.change("r1", "")
	c.expect("d1", 7, duplicate)
}

// leftBehind returns a cluster whose registrars have all been replaced, and in which d0 has heard of none of that. It reaches the
// old registrars again, of which some have restarted, and has had long enough for them to be whole.
func leftBehind(t *testing.T, restart ...string) *cluster {
	c := newCluster(t, 1, 6, 2)
	c.cut("d0", firstControllers...)
	heal := c.cut("d0", firstRegistrars...)
	c.RunFor(3 * time.Second)
	for i, old := range firstRegistrars {
		c.change(old, names("r", 6)[3+i])
	}
	c.RunFor(time.Second)
	c.start(restart...)
	heal()
	c.RunFor(registrar.Recent + 5*time.Second)
	return c
}

func TestADispatcherThatMissedEveryChangeLearnsOfThemFromTheOldRegistrars(t *testing.T) {
	c := leftBehind(t)
	c.expect("d1", 7, won)
	c.expect("d0", 7, duplicate)
	c.expect("d0", 8, won)
}

func TestOldRegistrarsThatRestartGrantNothingToADispatcherThatMissedEveryChange(t *testing.T) {
	c := leftBehind(t, firstRegistrars...)
	c.expect("d1", 7, won)
	c.expect("d0", 7, unknown)
}

func TestRestartedRegistrarsVoteWithoutALeaderOrWithoutMostDispatchers(t *testing.T) {
	for _, dead := range [][]string{{"c0", "c1", "c2", "d2"}, {"d1", "d2"}} {
		c := newCluster(t, 1, 4, 3)
		c.change("r0", "r3")
		c.RunFor(time.Second)
		c.kill(dead...)
		c.start("r1", "r2", "r3")
		c.RunFor(registrar.LookBack + 200*time.Millisecond)
		c.expect("d0", 7, won)
	}
}

func TestAHandoverWaitsForHalfOfTheDispatchers(t *testing.T) {
	c := newCluster(t, 1, 4, 3)
	c.nodes["d0"].Pause()
	c.nodes["d1"].Pause()
	c.must(c.edit(members.Edit{Role: node.Registrar, Remove: "r0", Add: "r3"}))
	c.RunFor(30 * time.Second)
	if c.step() != config.Connecting || !strings.Contains(c.waitsFor(), "d0, d1") {
		t.Fatalf("it is at step %q, and waits for %q", c.step(), c.waitsFor())
	}
	c.nodes["d1"].Resume()
	c.awaitEnd()
}

// It takes itself for the only dispatcher, so on waking it could brief the old registrars if they had restarted.
func TestAHandoverWaitsForALoneDispatcherThatOthersHaveReplaced(t *testing.T) {
	c := newCluster(t, 1, 4, 1)
	c.nodes["d0"].Pause()
	c.start("d1", "d2")
	c.RunFor(time.Second)
	c.must(c.edit(members.Edit{Role: node.Registrar, Remove: "r0", Add: "r3"}))
	c.must(c.edit(members.Edit{Forget: true})) // which says nothing of one that is still in the membership
	c.start(c.leader())
	c.RunFor(6 * time.Minute)
	if c.step() != config.Connecting || !strings.Contains(c.waitsFor(), "If d0 can never run on") {
		t.Fatalf("it is at step %q, and waits for %q", c.step(), c.waitsFor())
	}
	c.must(c.edit(members.Edit{Forget: true}))
	c.awaitEnd()
}

func TestRefusals(t *testing.T) {
	c := newCluster(t, 1, 4, 1)
	c.kill("r2", "c2")
	c.RunFor(5 * time.Second)
	before := c.saved.Version.Number
	for want, e := range map[string]members.Edit{
		"r9 can't be added: no registrar answers":         {Role: node.Registrar, Add: "r9"},
		"c9 can't be added: no controller answers":        {Role: node.Controller, Remove: "c2", Add: "c9"},
		"r3 can't be added":                               {Role: node.Controller, Add: "r3"},
		"r1 is a registrar already":                       {Role: node.Registrar, Add: "r1"},
		"r3 isn't one of the registrars":                  {Role: node.Registrar, Remove: "r3"},
		"2 registrars would have no majority without r2":  {Role: node.Registrar, Remove: "r0"},
		"2 controllers would have no majority without c2": {Role: node.Controller, Remove: "c0"},
		"must be controller or registrar":                 {Role: node.Worker, Add: "r3"},
		"other hosts can't dial 0.0.0.0:7200":             {Role: node.Registrar, Add: "0.0.0.0:7200"},
		"names no address":                                {Role: node.Registrar},
		"no change of the members is under way":           {Withdraw: true},
	} {
		if err := c.edit(e); !errors.Is(err, edits.ErrInvalid) || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v: got %v, want %q", e, err, want)
		}
	}
	if c.saved.Version.Number != before {
		t.Errorf("a refusal saved %q", c.saved.Version.Reason)
	}
}

func TestAChangeWhoseNewcomerDiesIsWithdrawn(t *testing.T) {
	for _, pair := range [][2]string{{"r0", "r3"}, {"c0", "c3"}} {
		c := newCluster(t, 1, 3, 2)
		c.start(pair[1])
		move := members.Edit{Role: peer(pair[0]).Role, Remove: pair[0], Add: pair[1]}
		c.must(c.edit(move))
		c.await("begun", time.Minute, func() bool { return strings.Contains(c.waitsFor(), "to copy the IDs") || move.Role == node.Controller })
		c.kill(pair[1])
		c.start(c.leader())
		c.RunFor(10 * time.Second)
		if err := c.edit(members.Edit{Role: node.Registrar, Remove: "r1"}); err == nil || !strings.Contains(err.Error(), "still "+move.String()) {
			t.Errorf("a second change got %v", err)
		}
		c.expect("d0", 7, won)
		c.must(c.edit(members.Edit{Withdraw: true}))
		c.awaitEnd()
		c.expect("d1", 7, duplicate)
		if got := c.controllers[c.leader()].Member().Roster().Addrs(); !slices.Equal(got, firstControllers) || !slices.Equal(c.saved.Settings.Registrars, firstRegistrars) {
			t.Errorf("the members are %v and %v", got, c.saved.Settings.Registrars)
		}
	}
}

func (c *cluster) moveControllers() {
	for i, old := range firstControllers {
		c.start(names("c", 6)[3+i])
		c.change(old, names("c", 6)[3+i])
	}
}

func TestADispatcherFindsTheLeaderThroughARemovedController(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.moveControllers()
	c.kill("c1", "c2")
	c.start("d0")
	c.RunFor(2 * time.Second)
	c.expect("d0", 7, won)
}

// They hold no sign of any change, so they elect a leader. The cluster's own must reach them before that one's roll call has ended.
func TestRemovedControllersThatAllReturnWithOldDisksSaveNothing(t *testing.T) {
	for seed := range uint64(10) {
		c := newCluster(t, seed, 3, 1)
		old, version := map[string]*consensus.MemoryDisk{}, c.saved.Version.Number
		for _, name := range firstControllers {
			old[name] = c.disks[name].Copy()
		}
		c.moveControllers()
		c.kill(firstControllers...)
		c.RunFor(time.Minute + time.Duration(seed)*100*time.Millisecond)
		maps.Copy(c.disks, old)
		c.start(firstControllers...)
		c.RunFor(time.Minute)
		for _, name := range firstControllers {
			if x := c.controllers[name]; x.Config().Version.Number > version || !x.Member().Removed() {
				t.Errorf("seed %d: %s has version %d, and says %q", seed, name, x.Config().Version.Number, x.Status().Recovering)
			}
		}
	}
}

// restore restores a controller from its own log, and returns the version that that makes.
func (c *cluster) restore(name string, controllers int) uint64 {
	log, _ := c.disks[name].Load()
	state, _, err := store.Replay(&log)
	c.must(err)
	restored, err := store.Restore(state, state, time.Unix(1000, 0))
	c.must(err)
	c.must(c.disks[name].Save(consensus.Refound(controllers, restored.Version.Number, restored.Snapshot)))
	return restored.Version.Number
}

func TestADispatcherRemembersTheMovedControllersThroughARestore(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.moveControllers()
	c.kill(names("c", 6)...)
	c.restore("c3", 1)
	for range 2 {
		c.start("c3")
		c.RunFor(20 * time.Second)
		if got := c.dispatchers["d0"].snapshot.Version; got != c.saved.Version.Number {
			t.Fatalf("the dispatcher has version %d of %d", got, c.saved.Version.Number)
		}
	}
}

func TestARestoreKeepsTheRegistrarsThatReplacedThoseInItsFlags(t *testing.T) {
	c := newCluster(t, 1, 4, 1)
	c.change("r0", "r3")
	c.start("c3")
	c.change("c2", "c3")
	c.kill("c0", "c1", "c2", "c3", "r0")
	restored := c.restore("c0", 3)
	c.start("c3", "c0", "c1", "c2")
	c.RunFor(20 * time.Second)
	for name, x := range c.controllers {
		if why := x.Status().Recovering; (why != "") != (name == "c3") {
			t.Errorf("%s says %q, though the restored one lists the first three", name, why)
		}
	}
	if got := c.dispatchers["d0"].snapshot; got.Version < restored || !slices.Equal(got.Registrars, []string{"r3", "r1", "r2"}) {
		t.Errorf("version %d has the registrars %v", got.Version, got.Registrars)
	}
	c.change("r1", "")
	c.expect("d0", 7, won)
}

func TestADispatcherThatIsGoneLeavesTheMembership(t *testing.T) {
	c := newCluster(t, 1, 3, 3)
	expectListed := func(after time.Duration, want int) {
		t.Helper()
		c.RunFor(after)
		if got := c.saved.Membership.Dispatchers; len(got) != want {
			t.Fatalf("at %v the dispatchers are %v", c.Now(), got)
		}
	}
	c.kill("d0")
	c.nodes["d1"].Pause()
	expectListed(4*time.Minute, 3)
	expectListed(70*time.Second, 1)
	c.nodes["d1"].Resume()
	expectListed(5*time.Second, 2)
}

// Their own flags happen to list as many controllers as the restored log has.
func TestControllersThatARestoreLeftOutDoNotTakeItsLogForTheirOwn(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.moveControllers()
	c.kill(names("c", 6)...)
	c.restore("c3", 1)
	c.start("c3", "c4", "c5")
	c.RunFor(20 * time.Second)
	for _, name := range []string{"c3", "c4", "c5"} {
		if why := c.controllers[name].Status().Recovering; (why == "") != (name == "c3") {
			t.Errorf("%s says %q", name, why)
		}
	}
}

// The newcomer has run for long, so it must give up its claim to remember what the others have forgotten.
func TestAMoveNeedNotWaitForRestartedRegistrarsToBeWhole(t *testing.T) {
	for _, dead := range []string{"", "r0"} {
		c := newCluster(t, 1, 6, 2)
		c.start(firstRegistrars...)
		c.kill(dead)
		restarted := c.Now()
		c.RunFor(registrar.LookBack + time.Second)
		c.expect("d0", 7, won)
		c.stream()
		for i, old := range firstRegistrars {
			c.change(old, names("r", 6)[3+i])
		}
		c.expect("d1", 7, duplicate)
		if took := c.Now() - restarted; took > 30*time.Second {
			t.Errorf("the moves ended %v after the restart", took)
		}
		ended := c.attempts[:len(c.attempts)-10]
		if missed := slices.DeleteFunc(slices.Clone(ended), func(a *attempt) bool { return a.verdict != unknown }); len(missed) > len(ended)/1000 {
			t.Errorf("%d of %d reservations failed", len(missed), len(ended))
		}
		old := c.reserveSentAt("d1", 8, restarted-time.Second)
		c.RunFor(time.Second)
		if old.verdict != unknown {
			t.Errorf("a request from before the restart ended %v", old.verdict)
		}
	}
}

func TestARemovalSaysHowLongItWaitsForRestartedRegistrars(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.start(firstRegistrars...)
	c.RunFor(10 * time.Second)
	c.must(c.edit(members.Edit{Role: node.Registrar, Remove: "r0"}))
	c.RunFor(10 * time.Second)
	if got := c.waitsFor(); !strings.Contains(got, "after most registrars lost their memory, which is in about 1m3") {
		t.Errorf("it waits for %q", got)
	}
	c.awaitEnd()
}
