package compare

import (
	"maps"
	"slices"

	"larkspur/internal/base/wire"
)

// rounds is how often machines must contradict each other, each with one answer throughout. A round has two calls, so a coin that each
// call tosses does that once in 2^31 comparisons.
const rounds = 8

// evidence is what the rounds of one comparison have shown.
type evidence struct {
	rounds int
	// prints are the first round's, of the machines that have replied in every one.
	prints []wire.Fingerprint
	// steady names the outputs for which each of those has had one answer. Any other is random, or reads data that has just changed.
	steady []string
}

// add takes a round's replies. It returns the disputed machines, and whether that is the verdict.
func (e *evidence) add(prints []wire.Fingerprint) (disputed []string, settled bool) {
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
	disputed = e.disputed()
	return disputed, len(disputed) == 0 || e.rounds == rounds
}

// disputed names each machine that one of at least its standing contradicts. A machine that a surer one has disproved contradicts none.
func (e *evidence) disputed() (names []string) {
	var credible []wire.Fingerprint
	isContradicted := func(f wire.Fingerprint) bool {
		return slices.ContainsFunc(credible, func(other wire.Fingerprint) bool { return e.contradict(&f, &other) })
	}
	for standing := wire.Tried; standing >= wire.NameLost; standing-- {
		equals := slices.DeleteFunc(slices.Clone(e.prints), func(f wire.Fingerprint) bool { return f.Standing != standing })
		credible = append(credible, slices.DeleteFunc(slices.Clone(equals), isContradicted)...)
		credible = e.distinct(credible)
		for _, f := range equals {
			if standing != wire.Tried && isContradicted(f) {
				names = append(names, f.Machine)
			}
		}
	}
	return names
}

// distinct keeps one of each answer on each type, so that a large pool that agrees costs little.
func (e *evidence) distinct(prints []wire.Fingerprint) (kept []wire.Fingerprint) {
	for _, f := range prints {
		isSame := func(other wire.Fingerprint) bool {
			return f.Type == other.Type && !e.contradict(&f, &other)
		}
		if !slices.ContainsFunc(kept, isSame) {
			kept = append(kept, f)
		}
	}
	return kept
}

func (e *evidence) contradict(a, b *wire.Fingerprint) bool {
	return slices.ContainsFunc(e.steady, func(output string) bool { return a.Contradicts(b, output) })
}
