package compare

import (
	"cmp"
	"maps"
	"slices"

	"larkspur/internal/base/wire"
)

// rounds is how often machines must contradict each other, each with one answer throughout. A round has two calls, so a coin that each
// call tosses does that once in 2^15 comparisons.
const rounds = 4

// evidence is what the rounds of one comparison have shown.
type evidence struct {
	rounds int
	// prints are the first round's, of the machines that have replied in every one.
	prints []wire.Fingerprint
	// steady names the outputs for which each of those has had one answer. Any other is random, or reads data that has just changed.
	steady []string
}

// add takes a round's replies.
func (e *evidence) add(prints []wire.Fingerprint) {
	if e.rounds == 0 && len(prints) > 0 {
		e.prints, e.steady = prints, slices.Sorted(maps.Keys(prints[0].Outputs))
	}
	e.rounds++
	latest := map[string]*wire.Fingerprint{}
	for i := range prints {
		latest[prints[i].Machine] = &prints[i]
	}
	var kept []wire.Fingerprint
	for _, first := range e.prints {
		if now := latest[first.Machine]; now != nil {
			kept = append(kept, first)
			e.steady = slices.DeleteFunc(e.steady, func(output string) bool { return now.Outputs[output] == nil || first.Moved(now, output) })
		}
	}
	e.prints = kept
}

// camp is machines of one type that give one answer. A large pool that agrees has few, and so costs little.
type camp struct {
	wire.Fingerprint // with the highest standing among them
	machines         []string
	// votes counts those whose servers name the version. The operator's word is no likelier to hold for the many than for the few.
	votes int
}

// against is positive if the camp has the better claim to the version. Numbers say nothing of which type is right.
func (c *camp) against(other *camp) int {
	if c.Standing == other.Standing && c.Type == other.Type {
		return cmp.Compare(c.votes, other.votes)
	}
	return cmp.Compare(c.Standing, other.Standing)
}

// camps returns them with the highest standing first.
func (e *evidence) camps() (camps []*camp) {
	for _, f := range slices.SortedStableFunc(slices.Values(e.prints), func(a, b wire.Fingerprint) int { return cmp.Compare(b.Standing, a.Standing) }) {
		i := slices.IndexFunc(camps, func(c *camp) bool { return c.Type == f.Type && !e.contradict(&c.Fingerprint, &f) })
		if i < 0 {
			i, camps = len(camps), append(camps, &camp{Fingerprint: f})
		}
		camps[i].machines = append(camps[i].machines, f.Machine)
		if f.Standing >= wire.Untried {
			camps[i].votes++
		}
	}
	return camps
}

// sides disputes each machine that one with as good a claim contradicts. One that a better claim has disproved contradicts none.
func (e *evidence) sides() (agreed, disputed []string) {
	losesTo := func(c *camp, others []*camp, lead int) bool {
		return slices.ContainsFunc(others, func(other *camp) bool {
			blamesRows := c.Standing == wire.Tried && c.Type != other.Type // the types have agreed on others
			return !blamesRows && other.against(c) >= lead && e.contradict(&c.Fingerprint, &other.Fingerprint)
		})
	}
	camps := e.camps()
	credible := slices.DeleteFunc(slices.Clone(camps), func(c *camp) bool { return losesTo(c, camps, 1) })
	for _, c := range camps {
		if losesTo(c, credible, 0) {
			disputed = append(disputed, c.machines...)
		} else {
			agreed = append(agreed, c.machines...)
		}
	}
	return agreed, disputed
}

func (e *evidence) contradict(a, b *wire.Fingerprint) bool {
	return slices.ContainsFunc(e.steady, func(output string) bool { return a.Contradicts(b, output) })
}
