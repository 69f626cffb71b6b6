package hostgate

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

// asker offers the same queries in every turn.
type asker struct {
	Party
	each     Work
	perTurn  int
	admitted Work
	refused  int
}

// The book alone, with a fixed limit, and a fixed amount written off in each turn.
const bookLimit, turnWork Work = 15_000, 1500

// playTurns counts anew, and offers every party's queries in each turn, in a random order. It returns the most that was owed.
func playTurns(b *book, r *rand.Rand, turns int, askers []*asker) (mostOwed Work) {
	var queries []*asker
	for _, p := range askers {
		p.admitted, p.refused = 0, 0
		for range p.perTurn {
			queries = append(queries, p)
		}
	}
	for range turns {
		r.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
		for _, p := range queries {
			if a := b.find(p.Party); a == nil || b.fits(a, urgent, bookLimit) {
				b.charge(p.Party, urgent, p.each)
				p.admitted += p.each
			} else {
				p.refused++
			}
		}
		mostOwed = max(mostOwed, b.total[urgent])
		b.writeOff(time.Second, turnWork, turnWork, func(*account) bool { return false })
	}
	return mostOwed
}

func TestEachPartyGetsItsShareOrAllThatItAsksAndTheLoopIsKeptFull(t *testing.T) {
	const turns, largest = 1000, 300
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 1))
		var askers []*asker
		var weights float64
		var asked, admitted Work
		for id := range 1 + r.IntN(6) {
			p := &asker{Party: Party{ID: uint64(id), Share: float64(r.IntN(5))}, each: largest / Work(int(1)<<r.IntN(6)), perTurn: 1 << r.IntN(8)}
			askers, weights = append(askers, p), weights+p.Share
			asked += p.each * Work(p.perTurn)
		}
		var b book
		if most := playTurns(&b, r, turns, askers); most > 2*bookLimit+Work(len(askers))*largest {
			t.Errorf("seed %d: %v was owed", seed, most)
		}
		playTurns(&b, r, turns, askers)
		for _, p := range askers {
			admitted += p.admitted
			share := turnWork * Work(p.Share/max(weights, 1))
			if isWithin := p.each*Work(p.perTurn) <= share; isWithin && p.refused > 0 {
				t.Errorf("seed %d: %+v was refused within its share", seed, *p)
			} else if !isWithin && p.admitted < 0.98*share*turns {
				t.Errorf("seed %d: %+v got less than its share", seed, *p)
			}
		}
		if want := turns * min(asked, turnWork); math.Abs(float64(admitted/want)-1) > 0.02 {
			t.Errorf("seed %d: %v was admitted, and not %v", seed, admitted, want)
		}
	}
}

func TestABurstIsAdmittedAndRefusalsEndWithTheirCause(t *testing.T) {
	var b book
	p, r := &asker{Party: Party{Share: 1}, each: 10}, rand.New(rand.NewPCG(1, 2))
	for _, step := range []struct {
		perTurn, turns int
		refuses        bool
	}{{1500, 1, false}, {100, 100, false}, {450, 100, true}, {140, 100, false}} {
		p.perTurn = step.perTurn
		playTurns(&b, r, step.turns, []*asker{p})
		if (p.refused > 0) != step.refuses {
			t.Errorf("%+v: %d were refused", step, p.refused)
		}
	}
}
