package members_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/long"
)

var schedules = flag.Uint64("schedules", 16, "how many random schedules to play")

// storm changes the registrars again and again, harms every node at random, and sends each key several times by any dispatcher.
type storm struct {
	*cluster
	*rand.Rand
	// wild lets any number of registrars lose their memory at once, so only registrar.Window holds. Otherwise one does at a time.
	wild bool
	keys uint64
	// restUntil keeps the operator from adding registrars that are out of use, which would tell them the lineup.
	restUntil time.Duration
}

const tick = 100 * time.Millisecond

var allRegistrars, allDispatchers = names("r", 6), names("d", 4)

func (s *storm) oneOf(names []string) string { return names[s.IntN(len(names))] }

func (s *storm) after(longest time.Duration, fn func()) { s.At(s.Now()+longest>>s.IntN(4), fn) }

func (s *storm) sendKeys() {
	s.keys++
	s.reserve(s.oneOf(allDispatchers), s.keys)
	for _, age := range []time.Duration{tick, 4 * time.Second, 12 * time.Second, 50 * time.Second} {
		s.reserve(s.oneOf(allDispatchers), s.keys-min(s.keys, s.Uint64N(uint64(age/tick))))
	}
}

// operate sends any edit at all. Most are refused.
func (s *storm) operate() {
	e := members.Edit{Role: node.Registrar, Add: s.oneOf(allRegistrars), Remove: s.oneOf(allRegistrars)}
	switch n := s.IntN(60); {
	case n == 0:
		e = members.Edit{Withdraw: true}
	case n < 8 && len(s.saved.Settings.Registrars) > 3:
		e.Add = ""
	case n < 3:
		e.Remove = ""
	}
	if name := s.leader(); name != "" {
		leader := s.controllers[name]
		s.nodes[name].Post(func() { leader.Change(edits.Edit{Members: &e}, false, func(edits.Outcome, error) {}) })
	}
}

func (s *storm) harm() {
	d, r := s.oneOf(allDispatchers), s.oneOf(allRegistrars)
	forgetful := func(name string) bool { return !s.registrars[name].Voting() }
	switch n := s.IntN(1000); {
	case n < 2:
		s.leaveBehind(d)
	case n < 40:
		s.after(20*time.Second, s.cut(d, r))
	case n < 44:
		s.after(20*time.Second, s.cut(r, firstControllers...))
	case n < 48:
		n := s.nodes[s.oneOf(slices.Concat(allDispatchers, firstControllers))]
		n.Pause()
		s.after(20*time.Second, n.Resume)
	case n < 52:
		s.start(s.oneOf(slices.Concat(allDispatchers, firstControllers)))
	case n < 57 && (s.wild || !slices.ContainsFunc(allRegistrars, forgetful)):
		s.start(r)
	}
}

// leaveBehind has a dispatcher miss whole changes, and then reach only the registrars that are out of use, which may have restarted.
func (s *storm) leaveBehind(d string) {
	s.At(s.Now()+100*time.Second, s.cut(d, firstControllers...))
	heal := s.cut(d, allRegistrars...)
	s.after(80*time.Second, func() {
		inUse := slices.Concat(s.saved.Settings.Registrars, s.saved.Settings.Members.Handover.Next)
		s.restUntil = s.Now() + 15*time.Second
		s.At(s.restUntil, s.cut(d, inUse...))
		for _, r := range allRegistrars {
			if s.wild && !slices.Contains(inUse, r) {
				s.start(r)
			}
		}
		heal()
	})
}

// judge fails the test for each key that was won twice.
func (s *storm) judge() {
	covered := map[bool]time.Duration{false: 50 * time.Second, true: registrar.Window}[s.wild]
	winners := map[uint64]*attempt{}
	for _, a := range s.attempts {
		if a.verdict != won {
			continue
		}
		if first := winners[a.key]; first != nil && a.sent-first.sent <= covered {
			s.t.Fatalf("key %d was won twice: by %s at %v, and by %s at %v", a.key, first.by, first.sent, a.by, a.sent)
		}
		winners[a.key] = a
	}
	if uint64(len(winners)) < s.keys/4 {
		s.t.Errorf("only %d of %d keys were won at all", len(winners), s.keys)
	}
}

func TestNoIDIsWonTwiceWhileTheRegistrarsChangeUnderFaults(t *testing.T) {
	long.Test(t)
	for seed := range *schedules {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := &storm{cluster: newCluster(t, seed, len(allRegistrars), len(allDispatchers)), Rand: rand.New(rand.NewPCG(seed, 0)), wild: seed%2 == 1}
			first := s.saved.Settings.Members.Handover.Number
			for range 4000 {
				s.sendKeys()
				s.harm()
				if s.IntN(3) == 0 && s.Now() > s.restUntil {
					s.operate()
				}
				s.RunFor(tick)
			}
			s.judge()
			s.RunFor(110 * time.Second) // every fault ends
			s.awaitEnd()
			s.RunFor(time.Second)
			for i, d := range allDispatchers {
				s.expect(d, 1<<32+uint64(i), won)
			}
			t.Logf("%d steps", s.saved.Settings.Members.Handover.Number-first)
		})
	}
}
