package node

import (
	"testing"
	"time"

	"pgregory.net/rapid"
)

// Two peers answer over paths of any delay, and now and then sleep or restart, while this node's clock sometimes stands still.
func TestSleepIsNoticedExactlyWhenItHappens(t *testing.T) {
	const ms = time.Millisecond
	rapid.Check(t, func(t *rapid.T) {
		var s Sleep
		var clocks [2]PeerClock
		now, uptimes := time.Hour, [2]time.Duration{time.Minute, time.Minute}
		pass := func(d time.Duration) { now, uptimes = now+d, [2]time.Duration{uptimes[0] + d, uptimes[1] + d} }
		ask := func(peer int, longest int) time.Duration {
			asked := s.Stamp(now)
			pass(time.Duration(rapid.IntRange(0, longest).Draw(t, "out")) * ms)
			uptime := uptimes[peer]
			pass(time.Duration(rapid.IntRange(0, longest).Draw(t, "back")) * ms)
			return s.Observe(&clocks[peer], asked, uptime, now)
		}
		for range 20 {
			if peer := rapid.IntRange(0, 1).Draw(t, "peer"); rapid.Bool().Draw(t, "falls behind") {
				uptimes[peer] /= 2
			}
			if slept := ask(0, 2000) + ask(1, 2000) + ask(0, 2) + ask(1, 2); slept != 0 {
				t.Fatalf("awake, it slept for %v", slept)
			}
			before, length := now, time.Duration(rapid.IntRange(20, 100_000).Draw(t, "sleep"))*ms
			uptimes = [2]time.Duration{uptimes[0] + length, uptimes[1] + length}
			if slept := ask(0, 2) + ask(1, 2); slept < length || slept > length+20*ms || s.Earliest(before) > before-length {
				t.Fatalf("a sleep of %v seemed %v, and made the past %v older", length, slept, before-s.Earliest(before))
			}
			pass(MaxSleepBacklog + ms)
			if s.Earliest(now) != now {
				t.Fatal("the present is still in doubt")
			}
		}
	})
}

func TestShortSleepsAgeOnlyWhatCameBeforeThem(t *testing.T) {
	const length, gap = 100 * time.Millisecond, 2500 * time.Millisecond
	var s Sleep
	var clock PeerClock
	now, uptime := time.Hour, time.Minute
	s.Observe(&clock, now, uptime, now)
	for range 100 {
		now, uptime = now+gap, uptime+gap+length
		s.Observe(&clock, s.Stamp(now), uptime, now)
	}
	if last := s.recent[len(s.recent)-1].backlog; last > 2*length || s.LongSince(0) {
		t.Errorf("the last sleep seems to have lasted %v", last)
	}
	for ago, sleeps := range map[time.Duration]time.Duration{-2 * length: 0, 0: 1, 2*gap + length: 3} {
		if added := now - ago - s.Earliest(now-ago); added < sleeps*length || added > sleeps*(length+length/10) {
			t.Errorf("what happened %v ago counts as %v older", ago, added)
		}
	}
}

// TCP doubles its wait after each try, and a host that hardly wakes may miss them all.
func TestShortSleepsInQuickSuccessionCountAsALongOne(t *testing.T) {
	const length = 900 * time.Millisecond
	for gap, long := range map[time.Duration]bool{length / 10: true, length / 2: true, length + length/10: false} {
		var s Sleep
		now, uptime := time.Hour, time.Minute
		clock := s.Connected("peer", now)
		s.Observe(clock, now, uptime, now)
		for range 10 {
			now, uptime = now+gap, uptime+gap+length
			s.Observe(clock, s.Stamp(now), uptime, now)
		}
		if s.LongSince(0) != long {
			t.Errorf("with %v between them, long is %v", gap, !long)
		}
	}
}

func TestANewPeerVouchesForThePastOnlyIfMostOtherClocksRanOn(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		gained  [3]time.Duration // by the others, on this node
		vouches bool
	}{
		{[3]time.Duration{0, 5 * ms, -5 * ms}, true},
		{[3]time.Duration{0, 0, -time.Minute}, true},
		{[3]time.Duration{0, -time.Minute, -time.Minute}, false},
		{[3]time.Duration{0, time.Second, time.Second}, false},
	} {
		var s Sleep
		then, now := time.Hour, time.Hour+time.Second
		old, fresh := s.Connected("old", then), s.Connected("new", now)
		s.Observe(old, then, 0, then)
		s.Corroborate(old, then, []time.Duration{then, then, then}, then)
		s.Observe(fresh, now, 0, now)
		if s.Vouches(fresh, then) || !s.Vouches(fresh, now) {
			t.Error("by itself, it doesn't vouch for just the time since its first answer")
		}
		s.Corroborate(fresh, now, []time.Duration{now + c.gained[0], now + c.gained[1], now + c.gained[2]}, now)
		if s.Vouches(fresh, then) != c.vouches {
			t.Errorf("%+v: it is otherwise", c)
		}
	}
}

func TestASleepThatDriftHidesInALongGapIsStillBounded(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s Sleep
		gap := time.Duration(rapid.IntRange(10, 120).Draw(t, "minutes")) * time.Minute
		drift := time.Duration(rapid.Int64Range(-int64(gap>>driftShift), int64(gap>>driftShift)).Draw(t, "drift"))
		slept := time.Duration(rapid.Int64Range(0, int64(gap>>driftShift-drift)).Draw(t, "slept"))
		p := s.Connected("peer", time.Second)
		s.Observe(p, time.Second, time.Hour, time.Second)
		now := time.Second + gap
		s.Observe(s.Connected("peer", now), now, time.Hour+gap+drift+slept, now)
		if hidden, bounded := s.Hides(p, now-1); !bounded || hidden < slept || s.Vouches(p, now-1) {
			t.Fatalf("it hides %v, if that is bounded: %v", hidden, bounded)
		}
		s.Observe(s.Connected("peer", now+1), now+1, 0, now+1)
		if _, bounded := s.Hides(p, now-1); bounded {
			t.Fatal("a peer that has restarted bounds it")
		}
	})
}
