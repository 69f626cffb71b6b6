// Package mixed plays seeded schedules of all that an operator can do to a cluster, and all that can befall its controllers.
// Every role runs its real code in virtual time, under a load whose answers are checked.
package mixed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/lab/long"
)

var (
	schedules = flag.Uint64("schedules", 7, "how many schedules to play")
	firstSeed = flag.Uint64("first-seed", 0, "the seed of the first")
	nodeLogs  = flag.Bool("node-logs", false, "print the nodes' logs")
)

func TestNoScheduleLosesAChangeOverspendsOrAnswersWrongly(t *testing.T) {
	long.Test(t)
	for seed := *firstSeed; seed < *firstSeed+*schedules; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := found(t, seed)
			for range 8 {
				for range 1 + c.draw.IntN(4) {
					c.backUp()
					c.send(c.anyEdit())
					c.RunFor(pick(c.draw, 10*time.Millisecond, 300*time.Millisecond, 2*time.Second, 12*time.Second))
				}
				pick(c.draw, c.restore, c.restore, c.restore, c.resize, c.resize, c.loseHost, c.moveRegistrar, c.loseSomeDisks, c.loseMostDisks,
					c.restartControllers, c.wakeFormerMembers)()
				c.expectNothingLost()
			}
			c.expectToEndServing()
		})
	}
}

func pick[T any](draw *rand.Rand, from ...T) T { return from[draw.IntN(len(from))] }

// some returns so many of a list, in any order.
func some(draw *rand.Rand, count int, from []string) (chosen []string) {
	for _, i := range draw.Perm(len(from))[:count] {
		chosen = append(chosen, from[i])
	}
	return chosen
}
