package registrar

import (
	"fmt"
	"testing"
	"time"

	"pgregory.net/rapid"

	"larkspur/lab/long"
)

// born is the birth of an ID that is made now, by the last reserver's clock.
func (c *cluster) born() uint32 {
	return uint32(birthAt(resolver{c.nodes[len(c.nodes)-1], c}.WallClock()))
}

func (c *cluster) timed(key uint64) Request { return Request{Key: Key{Hash: key}, Born: c.born()} }

func (c *cluster) expectFor(who int, r Request, want Verdict) {
	c.t.Helper()
	if v := c.verdictFor(who, r); v != want {
		c.t.Fatalf("at %v, key %d of %d is %v, want %v", c.Now(), r.Key.Hash, r.Born, v, want)
	}
}

func (c *cluster) setAllClocks(ahead time.Duration) {
	c.setClocks(ahead, c.nodes...)
	c.setClocks(ahead, c.registrars...)
}

func TestATimedIDIsTakenFromJustBeforeItsBirthForAMinute(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	for key, then := range []struct {
		age  int
		want Verdict
	}{{-5, Untimely}, {-3, Won}, {0, Won}, {59, Won}, {61, Untimely}} {
		c.expectFor(0, Request{Key: Key{Hash: uint64(key)}, Born: c.born() - uint32(then.age)}, then.want)
	}
}

func TestATimedKeyIsDroppedAndNeverWinsAgain(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	r, born := c.timed(7), c.Now()
	c.expectFor(0, r, Won)
	c.RunFor(50 * time.Second)
	c.expectFor(1, r, Duplicate)
	c.ageKeys()
	if s := c.servers[0].keys; s.has(r.Key) || s.old.Bytes() > 0 {
		t.Error("it is still kept")
	}
	for _, upset := range []func(){func() {}, c.roll, c.restartAll} {
		upset()
		c.setAllClocks(born - c.Now())                                // so it is young again
		if v := c.verdictFor(1, r); v != Untimely && v != Duplicate { // a restart finds it young too
			t.Fatalf("it is %v", v)
		}
	}
	c.setAllClocks(0)
	c.expectFor(1, c.timed(8), Won)
}

func TestARollingRestartKeepsTimedKeysAndRefusesNoEarlierID(t *testing.T) {
	for _, losesDisks := range []bool{false, true} {
		c := newClusterToday(t, 1, 3, 2)
		first, late := c.timed(7), c.timed(8)
		c.winAtSome(0, 2, first)
		for i := range c.disks {
			if losesDisks {
				c.disks[i] = new(fakeDisk)
			}
		}
		c.roll()
		c.expectFor(1, first, Duplicate)
		c.expectFor(1, late, Won)
	}
}

// The third registrar never had the key. The first two lose their folders, and every clock is set back to the ID's birth.
func TestOneWitnessKeepsATimedIDFromWinningAgain(t *testing.T) {
	for _, witness := range []string{"the dispatcher", "the third registrar"} {
		c := newClusterToday(t, 1, 3, 1)
		c.cut(1, c.nodes[0], c.registrars[2])
		r, born := c.timed(7), c.Now()
		c.expectFor(0, r, Won)
		c.RunFor(time.Second)
		if witness == "the dispatcher" {
			c.registrars[2].Kill()
		} else {
			c.nodes[0].Kill()
		}
		late := c.joinAs("late")
		c.setAllClocks(born - c.Now() - 30*time.Second)
		for i := range 2 {
			c.disks[i] = new(fakeDisk)
			c.restart(i)
		}
		c.RunFor(time.Second)
		c.giveIdentities(false)
		c.RunFor(29 * time.Second)
		c.expectFor(late, r, Untimely)
		c.RunFor(2 * time.Second)
		c.expectFor(late, c.timed(8), Won)
	}
}

func TestAfterALossOfEverythingATimedIDIsRefusedByTheClock(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	r := c.timed(7)
	r.Born += uint32(maxLead / time.Second)
	c.expectFor(0, r, Won)
	c.nodes[0].Kill()
	for i := range c.disks {
		c.disks[i] = new(fakeDisk)
		c.restart(i)
	}
	late := c.joinAs("late")
	c.RunFor(time.Second)
	c.giveIdentities(false)
	c.RunFor(2 * LookBack)
	c.expectFor(late, r, Untimely)
	c.expectFor(late, c.timed(8), Won)
}

func TestAWrongClockOrACallersLeadCostsOthersNothing(t *testing.T) {
	const year = 365 * 24 * time.Hour
	c := newClusterToday(t, 1, 3, 2)
	for i := range c.registrars {
		c.setClocks(year, c.registrars[i])
		s := c.restart(i)
		c.RunFor(time.Second)
		c.setClocks(0, c.registrars[i])
		c.RunUntil(Recent, s.Voting)
	}
	c.setClocks(year, c.nodes[0])
	c.expectFor(0, Request{Key: Key{Hash: 1}, Born: c.born() + uint32(year/time.Second)}, Untimely)
	c.RunFor(time.Minute)
	for key := range uint64(100) {
		c.expectFor(1, Request{Key: Key{Hash: 100 + key}, Born: c.born() + uint32(maxLead/time.Second)}, Won)
		c.expectFor(1, Request{Key: Key{Hash: 200 + key}, Born: c.born() - 59}, Won)
		c.RunFor(time.Second)
	}
}

func TestATimedIDIsHeldForAsLongAsItsAnswerWaits(t *testing.T) {
	c := newClusterToday(t, 1, 3, 2)
	r := c.timed(7)
	r.Stock = true
	a := c.request(0, r, 0, 100*ms)
	a.keeps = true
	c.RunFor(150 * ms)
	a.hold.Answered()
	for range 3 {
		c.ageKeys()
		c.roll()
	}
	if !a.hold.Stands(c.nodes[0].Now()) {
		t.Error("its hold has lapsed")
	}
}

// Any number of registrars lose their folders at once, and any clock steps. The two reservers are there throughout.
func TestATimedIDNeverWinsTwice(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	t.Parallel()
	spans := rapid.SampledFrom([]time.Duration{0, time.Second, 8 * time.Second, exactFor + 5*time.Second})
	rapid.Check(t, func(t *rapid.T) {
		c := newClusterToday(t, rapid.Uint64().Draw(t, "seed"), 3, 2)
		var won []Request
		for step := range uint64(4) {
			r := c.timed(step)
			if c.winAtSome(int(step%2), rapid.IntRange(0, 2).Draw(t, "missed"), r) == Won {
				won = append(won, r)
			}
			if len(won) == 0 {
				continue
			}
			again := rapid.SampledFrom(won).Draw(t, "resent")
			toItsBirth := func(early time.Duration) {
				c.setAllClocks(time.Duration(again.Born)*time.Second - early - today - c.Now())
			}
			c.RunFor(spans.Draw(t, "wait"))
			c.busy()
			if rapid.Bool().Draw(t, "clocks are set back first") {
				toItsBirth(30 * time.Second)
			}
			for i := range c.registrars {
				if fault := rapid.SampledFrom([]string{"", "sound", "empty", "bare", "damaged"}).Draw(t, "disk"); fault != "" && len(c.disks[i].files) > 0 {
					c.disks[i] = diskFaults[fault](c, c.disks[i])
					c.restart(i)
				}
			}
			c.RunFor(time.Second)
			c.giveIdentities(false)
			c.RunFor(LookBack + spans.Draw(t, "wait"))
			c.busy()
			toItsBirth(0)
			if c.winAtSome(0, rapid.IntRange(0, 2).Draw(t, "missed"), again) == Won {
				t.Fatalf("key %d has won again", again.Key.Hash)
			}
			c.setAllClocks(0)
			c.RunFor(LookBack)
		}
	})
}

// The first two registrars grant the key, and its dispatcher is gone. Whatever follows, the first must have the key or refuse its birth.
func TestEachRuleKeepsTheFloorOverAKeyThatIsLacking(t *testing.T) {
	replace := func(c *cluster) {
		c.disks[0] = new(fakeDisk)
		c.RunUntil(Recent, c.restart(0).Voting)
	}
	for name, upset := range map[string]func(c *cluster, synced []*fakeDisk){
		"all lose power": func(c *cluster, synced []*fakeDisk) {
			copy(c.disks, synced)
			c.restartAll()
		},
		"it loses power, and can copy only the third": func(c *cluster, synced []*fakeDisk) {
			c.registrars[1].Kill()
			c.disks[0] = synced[0]
			c.restart(0)
			c.RunFor(2 * LookBack)
		},
		"it is replaced while the key is young": func(c *cluster, _ []*fakeDisk) { replace(c) },
		"it is replaced once the key has been dropped": func(c *cluster, _ []*fakeDisk) {
			c.ageKeys()
			replace(c)
		},
		"it is replaced, and the others have only their floors": func(c *cluster, synced []*fakeDisk) {
			copy(c.disks, synced)
			c.restartAll()
			c.RunFor(Recent)
			replace(c)
		},
	} {
		c := newClusterToday(t, 1, 3, 2)
		synced, r := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}, c.timed(7)
		c.cut(1, c.nodes[0], c.registrars[2])
		c.cut(2, c.nodes[1], c.registrars...)
		c.cut(3, c.registrars[2], c.registrars[:2]...)
		c.expectFor(0, r, Won)
		c.nodes[0].Kill()
		c.registrars[2].Heal(3)
		c.nodes[1].Heal(2)
		upset(c, synced)
		for range 2 {
			if set := c.servers[0].keys; !set.has(r.Key) && set.births.floor() < birth(r.Born) {
				t.Errorf("%s: at %v the floor is %d, and the key of %d is lacking", name, c.Now(), set.births.floor(), r.Born)
			}
			c.ageKeys()
		}
	}
}

func TestAGapCopyLeavesTheFloorThatItsFolderHad(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	had := unknown{birth(c.born()), c.registrars[0].Now()}
	c.servers[0].keys.births.unknown = had
	c.RunFor(time.Second)
	s := c.restart(0)
	c.RunUntil(Recent, s.Voting)
	if b := &s.keys.births; s.gaps() != 2 || b.unknown.born != had.born || b.guess < had.born+3 {
		t.Errorf("after %d gaps it has %v and the guess %d, want %v", s.gaps(), b.unknown, b.guess, had)
	}
}

func TestReplacementsRefuseTheTimedIDsFromWhileTheyWaitedForTheWord(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	c.replaceBehindAPartition(2, 2)
	c.RunFor(2 * LookBack)
	r := c.timed(7)
	c.expectFor(0, r, Won)
	c.registrars[0].Kill()
	c.registrars[1].Kill()
	c.giveIdentities(false)
	c.RunFor(2 * LookBack)
	c.expectFor(1, r, Untimely)
	c.expectFor(1, c.timed(8), Won)
}

func TestARegistrarWarnsOfAFloorThatIsAheadOfItsClock(t *testing.T) {
	c := newClusterToday(t, 1, 3, 1)
	for _, ahead := range []time.Duration{0, -time.Hour} {
		c.expectFor(0, c.timed(uint64(ahead)), Won)
		s := c.restart(0)
		c.RunFor(time.Second)
		c.setClocks(ahead, c.registrars[0])
		c.RunFor(time.Second)
		if warns := s.warnAt != 0; warns != (ahead < 0) {
			t.Errorf("with its clock %v ahead, it warns: %v", ahead, warns)
		}
	}
}

// The registrars lose its birth, as they do if only a renewal brings the key back after a loss of power. Then the clocks are set back.
func TestATimedIDIsKeptForASilentGatewayAsAPlainOneIs(t *testing.T) {
	long.Unraced(t)
	c := newClusterToday(t, 1, 3, 2)
	r := c.timed(7)
	r.Stock = true
	a := c.request(0, r, 0, 100*ms)
	a.keeps = true
	c.RunFor(150 * ms)
	a.hold.Answered()
	for _, s := range c.servers {
		s.keys.births = births{unknown: noUnknown}
	}
	c.RunFor(Window)
	c.nodes[0].Pause()
	c.outwait()
	c.setAllClocks(time.Duration(r.Born)*time.Second - today - c.Now())
	c.expectFor(1, r, Duplicate)
}

// Each run plays one schedule for two IDs that are sent together: one timed, and one plain. Whatever loses the one may lose the other.
func TestATimedIDWinsAgainOnlyWhereAPlainOneDoes(t *testing.T) {
	long.Test(t)
	long.Unraced(t)
	t.Parallel()
	spans := rapid.SampledFrom([]time.Duration{0, time.Second, 8 * time.Second, exactFor + 5*time.Second})
	rapid.Check(t, func(t *rapid.T) {
		c := newClusterToday(t, rapid.Uint64().Draw(t, "seed"), 3, 1)
		c.RunFor(time.Second)
		synced := []*fakeDisk{c.disks[0].copy(), c.disks[1].copy(), c.disks[2].copy()}
		timed, plain := c.timed(7), Request{Key: Key{Hash: 8}}
		timed.Stock = rapid.Bool().Draw(t, "stock")
		plain.Stock = timed.Stock
		sendBoth := func(who int) (timedWon, plainWon bool) {
			a, b := c.request(who, timed, 0, 100*ms), c.request(who, plain, 0, 100*ms)
			c.RunFor(150 * ms)
			return a.verdicts[0] == Won, b.verdicts[0] == Won
		}
		toItsBirth := func(early time.Duration) {
			c.setAllClocks(time.Duration(timed.Born)*time.Second - early - today - c.Now())
		}
		if rapid.Bool().Draw(t, "the third misses them") {
			c.cut(1, c.nodes[0], c.registrars[2])
		}
		sendBoth(0)
		c.nodes[0].Kill() // so it is no witness
		for range rapid.IntRange(1, 2).Draw(t, "rounds") {
			c.RunFor(spans.Draw(t, "wait"))
			c.busy()
			late := c.joinAs(fmt.Sprint("late", len(c.nodes)))
			toItsBirth(spans.Draw(t, "early") + LookBack)
			for i := range c.registrars {
				switch fault := rapid.SampledFrom([]string{"", "sound", "empty", "empty", "bare", "damaged", "unsynced"}).Draw(t, "disk"); {
				case fault == "" || len(c.disks[i].files) == 0:
					continue
				case fault == "unsynced":
					c.disks[i] = synced[i].copy()
				default:
					c.disks[i] = diskFaults[fault](c, c.disks[i])
				}
				c.restart(i)
			}
			c.RunFor(time.Second)
			c.giveIdentities(false)
			c.RunFor(2*LookBack + spans.Draw(t, "wait"))
			c.busy()
			toItsBirth(0)
			timedWon, plainWon := sendBoth(late)
			if timedWon && !plainWon {
				t.Fatal("only the timed ID has won again")
			} else if plainWon {
				return
			}
			c.nodes[late].Kill()
		}
	})
}

func TestARegistrarsReturnRefusesNoTimedID(t *testing.T) {
	for _, isCopiedAtOnce := range []bool{true, false} {
		c := newClusterToday(t, 1, 3, 1)
		c.RunFor(10 * time.Second)
		c.registrars[0].Kill()
		c.RunUntil(Recent, c.restart(1).Voting)
		c.RunFor(15 * time.Second)
		first := c.timed(7)
		c.expectFor(0, first, Won)
		for _, s := range c.servers[1].recovery.restart.sources {
			if !isCopiedAtOnce {
				s.hangUp(c.registrars[1].Now() + time.Minute)
			}
		}
		c.start(0, false)
		for key := range uint64(80) {
			c.expectFor(0, c.timed(100+key), Won)
			c.expectFor(0, first, Duplicate)
		}
	}
}
