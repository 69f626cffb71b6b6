package rollout

import (
	"fmt"
	"math"

	"larkspur/internal/base/tensor"
)

// A canary may give NaN or infinity only where the other versions do. They may do that on purpose, or for bad inputs, so the
// canary is compared with them, for each flaw by itself.

// minFlawed is the fewest flawed answers that roll a canary back. One or two may be a caller's bad inputs, which would have
// flawed any version's.
const minFlawed = 3

// flawFailure says which flaw the canary has far more often than the others, or returns "".
//
// If u is the others' share of answers with the flaw, the canary may have the share min(2u, (1+u)/2), and canarySigmas standard
// deviations more. u counts one more flawed answer than they gave, so few answers prove little. For example, if they gave none
// in 950, then 3 of the canary's 50 are too many. If they gave one in ten, it may give one in five.
func (c *comparison) flawFailure() string {
	answers, others := float64(c.canary.Scanned), float64(c.others.Scanned)
	for flaw := range tensor.NumFlaws {
		bad, othersBad := float64(c.canary.Flawed[flaw]), float64(c.others.Flawed[flaw])
		usual := (othersBad + 1) / (others + 1)
		allowed := min(2*usual, (1+usual)/2) * answers
		if bad >= minFlawed && bad > allowed+canarySigmas*math.Sqrt(allowed) {
			return fmt.Sprintf("%.3g%% of the canary's answers had %v, against %.3g%% of the others", 100*bad/max(answers, bad), flaw, 100*othersBad/max(1, others))
		}
	}
	return ""
}

// newFlaw returns a flaw that the canary has shown in this trial, and the others never have. That is no good news, even if it is
// too rare to be bad news.
func (b *baking) newFlaw() (tensor.Flaw, bool) {
	for flaw := range tensor.NumFlaws {
		if b.trial.canary.Flawed[flaw] > 0 && b.all.others.Flawed[flaw] == 0 {
			return flaw, true
		}
	}
	return 0, false
}
