package rollout

import (
	"fmt"
	"math"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
)

// A canary may give NaN or infinity only where the other versions do. They may do that on purpose, or for bad inputs, so the
// canary is compared with them, for each flaw by itself.

// minFlawed is the fewest flawed answers that roll a canary back. One or two may be a caller's bad inputs, which would have
// flawed any version's.
const minFlawed = 3

// Standard is what the other versions' outputs were like when a canary's weight last changed. It is saved with that weight, since a
// canary that has all the shoppers leaves the next leader nothing else to compare it with. Its fields are as in config.VersionUsage.
type Standard struct {
	Scanned     uint64                   `json:"scanned,omitempty"`
	Flawed      [tensor.NumFlaws]uint64  `json:"flawed,omitzero"`
	FlawedShare [tensor.NumFlaws]float64 `json:"flawed_share,omitzero"`
}

func standardOf(u *config.VersionUsage) Standard { return Standard{u.Scanned, u.Flawed, u.FlawedShare} }

func (s Standard) usage() config.VersionUsage {
	return config.VersionUsage{Scanned: s.Scanned, Flawed: s.Flawed, FlawedShare: s.FlawedShare}
}

// flawFailure says which flaw the canary has far more of than the others, or returns "". It compares how many answers have the
// flaw, and how much of each answer.
//
// A canary is alone if it has all the shoppers. The others' answers then never add up to a proof, so any flaw that they haven't shown fails it.
func (c *comparison) flawFailure(alone bool) string {
	answers, others := float64(c.canary.Scanned), float64(c.others.Scanned)
	for flaw := range tensor.NumFlaws {
		bad, othersBad := float64(c.canary.Flawed[flaw]), float64(c.others.Flawed[flaw])
		share, othersShare := c.canary.FlawedShare[flaw], c.others.FlawedShare[flaw]
		switch {
		case bad < minFlawed:
		case alone && others == 0:
			return fmt.Sprintf("%.3g%% of the canary's answers had %v, and no other version has answered. If that is meant, roll it out with --canary 0",
				100*bad/max(answers, bad), flaw)
		case (alone && othersBad == 0) || farAbove(bad, answers, othersBad, others):
			return fmt.Sprintf("%.3g%% of the canary's answers had %v, against %.3g%% of the others", 100*bad/max(answers, bad), flaw, 100*othersBad/max(1, others))
		case farAbove(share, answers, othersShare, others):
			return fmt.Sprintf("the canary's answers had %v in %.3g%% of their values, against %.3g%% for the others",
				flaw, 100*share/max(answers, bad), 100*othersShare/max(1, others))
		}
	}
	return ""
}

// farAbove reports whether a sum over the canary's answers is too high for the same sum over the others'. Each answer adds from 0 to 1,
// so the variance of a sum is at most its mean.
//
// If u is the others' mean, the canary's may be min(2u, (1+u)/2), and canarySigmas standard deviations more. u counts one more flawed
// answer than they gave, so few answers prove little. For example, if they gave none in 950, then 3 of the canary's 50 are too many.
// If they gave one in ten, it may give one in five.
func farAbove(sum, answers, othersSum, others float64) bool {
	usual := (othersSum + 1) / (others + 1)
	allowed := min(2*usual, (1+usual)/2) * answers
	return sum > allowed+canarySigmas*math.Sqrt(allowed)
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
