package outlier

import (
	"math/rand/v2"
	"testing"
	"time"

	"pgregory.net/rapid"
)

// peer has a clock that starts at 0, as a real process's does and no virtual node's.
type peer struct {
	State
	t      *rapid.T
	rule   Rule
	random *rand.Rand
	now    time.Duration
}

func newPeer(t *rapid.T) *peer {
	base := time.Duration(rapid.IntRange(1, 10_000).Draw(t, "base in ms")) * time.Millisecond
	rule := Rule{Base: base, Max: base * time.Duration(rapid.IntRange(4, 100).Draw(t, "max in bases"))}
	return &peer{t: t, rule: rule, random: rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 1))}
}

// eject waits for the probe, and checks that it was due after 1 to 1.5 times a length between least and most.
func (p *peer) eject(least, most time.Duration) {
	p.Eject(p.now, p.rule, p.random)
	if got := p.ProbeAt() - p.now; !p.Ejected() || got < least || got > most*3/2 {
		p.t.Fatalf("at %v it was ejected for %v, want %v to %v", p.now, got, least, most*3/2)
	}
	p.now = p.ProbeAt()
}

func TestEjectionsDoubleToTheCapAndResetAfterCalm(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, doublings := newPeer(t), time.Duration(0)
		want := p.rule.Base
		for range rapid.IntRange(1, 80).Draw(t, "ejections") {
			p.eject(want, want)
			if rapid.Bool().Draw(t, "back for a moment") {
				p.Readmit(p.now)
				p.now += p.rule.Base
			}
			if want < p.rule.Max {
				want, doublings = min(2*want, p.rule.Max), doublings+1
			}
		}
		p.Readmit(p.now)
		p.now += doublings * max(2*want, 4*p.rule.Base)
		p.eject(p.rule.Base, p.rule.Base)
	})
}

func TestRareEjectionsStayShort(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPeer(t)
		for range 20 {
			p.eject(p.rule.Base, p.rule.Base)
			p.Readmit(p.now)
			p.now += 4 * p.rule.Base
		}
	})
}

func TestNoEjectionIsFinal(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPeer(t)
		t.Repeat(map[string]func(*rapid.T){
			"eject": func(*rapid.T) { p.eject(p.rule.Base, p.rule.Max) },
			"wait":  func(t *rapid.T) { p.now += time.Duration(rapid.Int64Range(0, int64(time.Hour)).Draw(t, "ns")) },
			"readmit": func(t *rapid.T) {
				p.Readmit(p.now)
				if p.Ejected() {
					t.Fatalf("%+v", p.State)
				}
			},
			"restart": func(t *rapid.T) {
				from := p.now
				p.eject(p.rule.Base, p.rule.Max)
				p.Restart(p.now)
				if p.ProbeAt()-p.now != p.now-from {
					t.Fatalf("an ejection of %v began again for %v", p.now-from, p.ProbeAt()-p.now)
				}
			},
		})
	})
}

func TestAnOutlierHasFourBadOutcomesOfEight(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var s State
		outcomes := rapid.SliceOfN(rapid.Bool(), 1, 100).Draw(t, "bad")
		for i, bad := range outcomes {
			count := 0
			for _, b := range outcomes[max(0, i-7) : i+1] {
				if b {
					count++
				}
			}
			if got := s.Note(bad); got != (bad && count >= 4) {
				t.Fatalf("outcome %d, with %d bad of eight, gave %v", i, count, got)
			}
		}
	})
}

func TestAReadmittedPeerStartsWithACleanHistory(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := newPeer(t)
		for range 8 {
			p.Note(true)
		}
		p.eject(p.rule.Base, p.rule.Base)
		p.Readmit(p.now)
		if p.Note(true) {
			t.Fatal("one bad outcome made it an outlier again")
		}
	})
}
