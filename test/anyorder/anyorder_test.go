// Package anyorder checks that no message, in any state, makes a role panic.
//
// Each seed runs a whole cluster in virtual time, under load, with failing model servers and an operator who keeps changing it.
// So the messages are the real ones. The network hands them to each node in a bad order, from the node's start on.
package anyorder

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"testing"
	"time"

	"larkspur/lab/long"
)

var (
	schedules = flag.Uint64("schedules", 12, "how many seeds to play")
	// Full clusters also reach folders, the operator's word, a proxy, pipelines and rations. They are off since one seed spends about a minute
	// on rehearsals. Play some after a change to any of those. See journal/record-check-of-the-registrars.md.
	fullSchedules = flag.Uint64("full-schedules", 0, "how many seeds to play with a full cluster")
	firstSeed     = flag.Uint64("first-seed", 0, "the first seed")
	nodeLogs      = flag.Bool("node-logs", false, "print the nodes' logs")
)

// TCP can do all of this, so the answers must be right too.
func TestNoRolePanicsWhenConnectionsOvertakeEachOther(t *testing.T) { play(t, delaysOnly, false) }

func TestNoRolePanicsWhenMessagesAreShuffledRepeatedOrLost(t *testing.T) { play(t, anyOrder, false) }

func TestNoIDIsAnsweredTwiceInAFullClusterThatLosesFolders(t *testing.T) { play(t, delaysOnly, true) }

func TestNoRolePanicsInAFullClusterThatLosesFolders(t *testing.T) { play(t, anyOrder, true) }

func play(t *testing.T, how disorder, isFull bool) {
	t.Helper()
	long.Test(t)
	t.Parallel()
	seeds := *schedules
	if isFull {
		seeds = *fullSchedules
	}
	if seeds == 0 {
		t.Skip("no seeds: see -full-schedules")
	}
	for seed := *firstSeed; seed < *firstSeed+seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			defer func() { // so that one run lists every seed that panics
				if cause := recover(); cause != nil {
					t.Errorf("panic: %v\n%s", cause, debug.Stack())
				}
			}()
			c := found(t, seed, how, isFull)
			for range 60 {
				if isFull && oneIn(c.draw, 5) {
					pick(c.draw, c.loseFolders, c.starve, c.starve, c.starve)()
				}
				pick(c.draw, c.edit, c.edit, c.restart, c.restart, c.pause, c.partition, c.upsetServer, c.upsetServer, c.upsetWorker, c.flood)()
				c.RunFor(pick(c.draw, 5*time.Millisecond, 100*time.Millisecond, time.Second, 4*time.Second))
			}
			if c.predictions == 0 {
				t.Error("no query was scored, so the run shows little")
			}
		})
	}
}

func pick[T any](draw *rand.Rand, from ...T) T { return from[draw.IntN(len(from))] }

func oneIn(draw *rand.Rand, n int) bool { return draw.IntN(n) == 0 }
