package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
)

// crasher makes the first model crash its servers once it is proven.
type crasher struct {
	batches int
	crashes int
	most    int // crashes, after which it is sound again
}

func (c *crasher) fault(_ int, j *worker.Job) error {
	const soundBatches = 100
	if isTrial := j.Parts[0].Format.IDBytes == 0; isTrial || j.Model.Name != modelName(0) {
		return nil
	}
	c.batches++
	if c.batches <= soundBatches || c.crashes == c.most {
		return nil
	}
	c.crashes++
	return worker.Fail(wire.Crashed, errors.New("a segmentation fault"))
}

// quietShare of the rig's limit is about 30 queries a second for each model, so that one machine at a time has a batch.
const quietShare = 0.002

func TestAProvenVersionThatKeepsCrashingIsBarredBeforeItHasTakenEveryServer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		c := &crasher{most: 1000}
		r := newDebutRig(t, seed, c.fault)
		r.offerShare(quietShare, 7*time.Second)
		// The cells hear of each other's crashes late, so each may have to count to three by itself.
		if most := 3 * len(r.cells); c.crashes < 3 || c.crashes > most {
			t.Errorf("seed %d: %d crashes before the first bar, and not from 3 to %d", seed, c.crashes, most)
		}
		before := c.crashes
		r.offerShare(quietShare, 15*time.Second)
		if more := c.crashes - before; more < 1 || more > len(r.cells) {
			t.Errorf("seed %d: its next try cost %d crashes", seed, more)
		}
		if other := r.tallies()[1]; other.share() < 0.99 {
			t.Errorf("seed %d: the other model has %+v", seed, other)
		}
	}
}

func TestAProvenVersionIsBarredOnlyByAThirdCrashAndThenBriefly(t *testing.T) {
	t.Parallel()
	const length = 15 * time.Second
	for crashes, mostOut := range map[int]time.Duration{1: 0, 2: 100 * time.Millisecond, 3: 6 * time.Second} {
		c := &crasher{most: crashes}
		r := newDebutRig(t, 1, c.fault)
		r.offerShare(quietShare, length)
		out := time.Duration((1 - r.tallies()[0].share()) * float64(length))
		if c.crashes != crashes || out > mostOut {
			t.Errorf("%d of %d crashes cost it the queries of %v", c.crashes, crashes, out)
		}
	}
}

func TestASoundVersionThatIsCaughtInAnothersCrashesIsNotBarred(t *testing.T) {
	t.Parallel()
	for seed := range uint64(5) {
		var r *sharedRig
		c, crashedAt := &crasher{most: 1000}, map[int]time.Duration{}
		caught := 0
		r = newDebutRig(t, seed, func(seat int, j *worker.Job) error {
			if at, down := crashedAt[seat]; down && r.world.Now() < at+50*time.Millisecond && j.Model.Name != modelName(0) {
				caught++
				return worker.Fail(wire.Crashed, errors.New("the connection was reset"))
			}
			err := c.fault(seat, j)
			if err != nil {
				crashedAt[seat] = r.world.Now()
			}
			return err
		})
		r.offerShare(0.2, 2*time.Second)
		if sound := r.tallies()[1]; caught < 3 || sound.share() < 0.95 {
			t.Errorf("seed %d: the sound version was caught %d times, and has %+v", seed, caught, sound)
		}
	}
}
