package debt_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/serve/gateway/debt"
)

const limit, turnWork = 15 * time.Millisecond, 1500 * time.Microsecond

type party struct {
	weight   float64
	each     time.Duration // the work of one query
	perTurn  int
	admitted time.Duration
	refused  int
}

func (p *party) Share() float64 { return p.weight }

// play offers every party's queries in each turn, in a random order.
func play(b *debt.Book, r *rand.Rand, turns int, parties []*party) (mostOwed time.Duration) {
	var queries []*party
	for _, p := range parties {
		p.admitted, p.refused = 0, 0
		for range p.perTurn {
			queries = append(queries, p)
		}
	}
	for range turns {
		r.Shuffle(len(queries), func(i, j int) { queries[i], queries[j] = queries[j], queries[i] })
		for _, p := range queries {
			if b.HasRoom(p, limit) {
				b.Charge(p, p.each)
				p.admitted += p.each
			} else {
				p.refused++
			}
		}
		mostOwed = max(mostOwed, b.WriteOff(0, 0))
		b.WriteOff(0, turnWork)
	}
	return mostOwed
}

func TestEachPartyGetsItsShareOrAllThatItAsksAndTheLoopIsKeptFull(t *testing.T) {
	const turns, largest = 1000, 300 * time.Microsecond
	for seed := range uint64(30) {
		r := rand.New(rand.NewPCG(seed, 1))
		var parties []*party
		var weights float64
		var asked, admitted time.Duration
		for range 1 + r.IntN(6) {
			p := &party{weight: float64(r.IntN(5)), each: largest >> r.IntN(6), perTurn: 1 << r.IntN(8)}
			parties, weights = append(parties, p), weights+p.weight
			asked += p.each * time.Duration(p.perTurn)
		}
		var b debt.Book
		if most := play(&b, r, turns, parties); most > 2*limit+time.Duration(len(parties))*largest {
			t.Errorf("seed %d: %v was owed", seed, most)
		}
		play(&b, r, turns, parties)
		for _, p := range parties {
			admitted += p.admitted
			share := float64(turnWork) * p.weight / max(weights, 1)
			if isWithin := float64(p.each)*float64(p.perTurn) <= share; isWithin && p.refused > 0 {
				t.Errorf("seed %d: %+v was refused within its share", seed, *p)
			} else if !isWithin && float64(p.admitted) < 0.98*share*turns {
				t.Errorf("seed %d: %+v got less than its share", seed, *p)
			}
		}
		if want := turns * min(asked, turnWork); math.Abs(float64(admitted)/float64(want)-1) > 0.02 {
			t.Errorf("seed %d: %v was admitted, and not %v", seed, admitted, want)
		}
	}
}

func TestABurstIsAdmittedAndRefusalsEndWithTheirCause(t *testing.T) {
	var b debt.Book
	p, r := &party{weight: 1, each: 10 * time.Microsecond}, rand.New(rand.NewPCG(1, 2))
	for _, step := range []struct {
		perTurn, turns int
		refuses        bool
	}{{1500, 1, false}, {100, 100, false}, {450, 100, true}, {140, 100, false}} {
		p.perTurn = step.perTurn
		play(&b, r, step.turns, []*party{p})
		if (p.refused > 0) != step.refuses {
			t.Errorf("%+v: %d were refused", step, p.refused)
		}
	}
}

func TestAPartyThatTheLoopIsBehindWithLeavesItsShareToTheOthers(t *testing.T) {
	var b debt.Book
	behind := &party{weight: 9, each: 10 * time.Microsecond, perTurn: 200}
	other := &party{weight: 1, each: 10 * time.Microsecond, perTurn: 200}
	b.Charge(behind, limit)
	b.Behind(behind, time.Hour)
	play(&b, rand.New(rand.NewPCG(1, 2)), 1000, []*party{behind, other})
	if ratio := float64(other.admitted) / float64(behind.admitted); ratio < 14 || ratio > 16 {
		t.Errorf("they got %v and %v", behind.admitted, other.admitted)
	}
}
