package registrar

import (
	"cmp"
	flags "flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/lab/long"
)

var (
	records     = flags.Uint64("records", 4, "how many seeds each record of IDs plays")
	firstRecord = flags.Uint64("first-record", 0, "the first of those")
)

// recorder asks for keys without a break, and again at every age, while faults overlap. It judges only the verdicts.
type recorder struct {
	*cluster
	*rand.Rand
	test     *testing.T
	requests []Request
	rules    int
	// earlier has a copy of each registrar's folder.
	earlier []*fakeDisk
}

func playRecords(t *testing.T, timedOnly bool, fault func(*recorder)) {
	t.Helper()
	long.Test(t)
	long.Unraced(t)
	t.Parallel()
	for seed := *firstRecord; seed < *firstRecord+*records; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			r := &recorder{Rand: rand.New(rand.NewPCG(seed, 0)), test: t}
			r.cluster = newClusterToday(t, seed, oneOf(r, 3, 3, 3, 5), 2)
			for _, d := range r.disks {
				r.earlier = append(r.earlier, d.copy())
			}
			r.keepAsking(timedOnly)
			for r.Now() < 6*time.Minute {
				fault(r)
			}
			r.judge()
			r.RunFor(2 * LookBack)
			r.expectFor(0, r.timed(1<<40), Won)
		})
	}
}

func oneOf[T any](r *recorder, from ...T) T { return from[r.IntN(len(from))] }

func (r *recorder) keepAsking(timedOnly bool) {
	r.At(r.Now()+100*ms, func() {
		next := Request{Key: Key{Hash: uint64(len(r.requests))}}
		if timedOnly || r.IntN(2) == 0 {
			next.Born = uint32(birthAt(today + r.Now() + oneOf(r, 0, 0, maxLead, -maxTimedAge/2)))
		}
		r.requests = append(r.requests, next)
		r.request(r.IntN(2), next, 0, 100*ms)
		for _, within := range []int{300, 750, len(r.requests)} {
			if again := r.requests[len(r.requests)-1-r.IntN(min(within, len(r.requests)))]; again.Key.Hash%4 != 0 {
				r.request(r.IntN(2), again, 0, 100*ms)
			}
		}
		if r.IntN(100) == 0 {
			r.busy()
		}
		r.keepAsking(timedOnly)
	})
}

func (r *recorder) judge() {
	won := map[uint64]*asked{}
	for _, a := range r.reservations {
		switch first := won[a.key]; {
		case a.key%4 == 0 && (slices.Contains(a.verdicts, Duplicate) || slices.Contains(a.verdicts, Used)):
			r.test.Fatalf("key %d was asked for once, at %v, and is %v", a.key, a.at, a.verdicts)
		case !slices.Contains(a.verdicts, Won):
		case first != nil:
			r.test.Fatalf("key %d, born at %d, won at %v and at %v", a.key, r.requests[a.key].Born, first.at, a.at)
		default:
			won[a.key] = a
		}
	}
	if len(won) < len(r.requests)/10 {
		r.test.Errorf("only %d of %d keys have won, so the record shows little", len(won), len(r.requests))
	}
}

func (r *recorder) wait() {
	r.RunFor(oneOf(r, 0, 300*ms, time.Second, 3*time.Second, 7*time.Second, 12*time.Second, 12*time.Second, exactFor))
}

func (r *recorder) note(what string, args ...any) { r.test.Log(r.Now(), what, args) }

// isolate cuts a registrar off from all, or from the reservers, so that it misses some keys.
func (r *recorder) isolate(i int) (heal func()) {
	r.rules++
	n, rule, from := r.registrars[i], r.rules, oneOf(r, r.nodes, slices.Concat(r.nodes, r.registrars))
	r.note("cutting off", i, len(from))
	r.cut(rule, n, from...)
	return func() { n.Heal(rule) }
}

func (r *recorder) stepClock(i int) {
	by := oneOf(r, 0, 0, 900*ms, -900*ms, 2*time.Second, -10*time.Second, -40*time.Second, 2*time.Minute, Keep)
	r.note("setting the clock of", i, by)
	r.setClocks(by, r.registrars[i])
}

func (r *recorder) spoilFolder(i int) (isSound bool) {
	kind := oneOf(r, "sound", "sound", "empty", "bare", "old", "tailless", "damaged", "headless")
	r.note("restarting", i, kind)
	d := r.disks[i]
	last := &d.files[len(d.files)-1]
	switch kind {
	case "old":
		d.files = r.earlier[i].files
	case "tailless":
		*last = (*last)[:max(len(*last)-r.IntN(4000), 0)]
	case "headless":
		d.files = d.files[1:]
	default:
		r.disks[i] = diskFaults[kind](r.cluster, d)
	}
	r.earlier[i] = r.disks[i].copy()
	return kind == "sound"
}

// vouch gives both of the operator's words. They are true, since the earlier processes are dead, and no reserver is paused.
func (r *recorder) vouch() {
	r.rules++
	number := uint64(r.rules)
	saved := config.Lineup{Addrs: r.addrs, Handover: r.wordAs(number)}
	for _, s := range r.servers {
		if i := cmp.Or(s.tenure.held, s.tenure.candidate, s.claim()); i.ID != 0 {
			saved.Identities = append(saved.Identities, i)
		}
	}
	r.tell(saved)
}

// One folder or clock is spoilt at a time, and the other registrars are in reach until that one has caught up. With sound ones, anything goes.
func TestARecordOfIDsHasNoSecondWinWithoutALoss(t *testing.T) {
	playRecords(t, false, func(r *recorder) {
		i := r.IntN(len(r.registrars))
		heal := r.isolate(r.IntN(len(r.registrars)))
		r.wait()
		if r.IntN(3) == 0 {
			r.stepClock(i)
		}
		r.RunFor(oneOf(r, 0, time.Second))
		r.registrars[i].Kill()
		isSound := r.spoilFolder(i) && r.clocks[r.addrs[i]] == 0
		r.wait()
		r.disks[i].delay = oneOf(r, 0, 0, 8*time.Second)
		s := r.restart(i)
		if !isSound {
			heal()
			r.RunUntil(time.Minute, s.recovery.caughtUp)
		}
		r.RunFor(oneOf(r, 0, 7*time.Second))
		heal()
		for range r.IntN(3) {
			other := r.IntN(len(r.registrars))
			r.RunFor(oneOf(r, time.Second, 6100*ms, 8*time.Second))
			r.note("restarting", other)
			r.restart(other)
		}
		for range 60 {
			r.RunFor(time.Second)
			if slices.ContainsFunc(r.servers, func(s *Server) bool { return !s.recovery.caughtUp() }) {
				continue
			}
			r.setClocks(0, r.registrars[i])
			r.RunFor(time.Second)
			return
		}
		r.test.Fatalf("the registrars haven't caught up")
	})
}

// Any folders are lost together, with every node that could tell of them. The clock of one registrar is wrong.
func TestARecordOfTimedIDsHasNoSecondWinWhateverIsLost(t *testing.T) {
	playRecords(t, true, func(r *recorder) {
		order := r.Perm(len(r.registrars))
		heal, lost := r.isolate(order[0]), order[r.IntN(3):]
		r.wait()
		for _, i := range lost {
			r.registrars[i].Kill()
			r.spoilFolder(i)
		}
		if r.IntN(2) == 0 {
			r.note("restarting the reservers")
			old := r.nodes
			r.nodes, r.reservers = nil, nil
			for _, n := range old {
				n.Kill()
				r.join(n.Self())
			}
		}
		wrong := oneOf(r, order...)
		r.stepClock(wrong)
		for _, i := range lost {
			r.restart(i)
		}
		heal()
		for range 3 {
			r.RunFor(3 * time.Second)
			r.vouch()
		}
		r.RunFor(10 * time.Second)
		r.setClocks(0, r.registrars[wrong])
		r.wait()
	})
}
