package profile

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/catalog"
)

const (
	// The knee is the point at which a server has used up its CPU credit, and is throttled. It is sought with batches of
	// about kneeBatch. Shorter ones would find it more exactly, but be noisier.
	kneeBatch = 10 * time.Millisecond
	// A knee is a stretch of at least this many batches and this much time, in which every batch is slow.
	kneeBatches, kneeLasts = 10, 500 * time.Millisecond
	// A batch is slow if it exceeds the curve's time by the share slowShare, or by more if the server is noisy.
	slowShare = 0.2
	// A gentler drive gets this many times as long to reach the knee as the flat-out one took.
	gentleFactor = 6
	// A knee must show in more drives, after the same work as in the first, give or take the share repeatShare of it and
	// repeatSlack. The slack is a period of a Linux CPU quota, which a drive may enter at any point.
	repeatShare, repeatSlack = 0.25, 100 * time.Millisecond
	// Slow spells pass one such drive in five at most. Most of the drives come last, when the cooldown is known and shorter.
	firstRepeats, lastRepeats = 2, 9
	// After kneeSearches that each met a slow spell, the host is too unsteady to tell.
	kneeSearches = 3
)

// drive is the outcome of one run at a fixed duty, on a server that began with its credit full.
type drive struct {
	busy, elapsed float64 // for each slot, up to the first slow batch, in nanoseconds
	speed         float64 // after that; 0 if it stayed fast
}

// errSpell says that the server turned slow, but not as the load on it would explain.
var errSpell = errors.New("a slow spell")

// knee returns the server's knee, or nil if it has none. A shared host has slow spells that look like a knee, but don't
// follow the load. A search that meets one starts again.
func (p *profiler) knee(ctx context.Context, t *catalog.Type) (*catalog.Burst, error) {
	for range kneeSearches {
		burst, err := p.searchKnee(ctx, t)
		if !errors.Is(err, errSpell) {
			return burst, err
		}
		p.Progress("it turned slow, but not because of the load: is something else using its host?")
	}
	p.Progress("no knee is recorded; dispatchers may still find one while the machine serves")
	return nil, nil
}

// searchKnee finds the sustained share s and the credit. Throttling starts when busy − s × elapsed reaches the credit, so
// two drives at different duties give both.
func (p *profiler) searchKnee(ctx context.Context, t *catalog.Type) (*catalog.Burst, error) {
	size := max(t.Curve[0].Products, t.Curve.Largest(kneeBatch-t.QueryTime))
	p.Progress(fmt.Sprintf("looking for a knee, flat out for up to %v", p.Soak))
	hard, err := p.drive(ctx, t, size, p.Soak/10, 1, p.Soak)
	if err != nil || hard.speed == 0 {
		return nil, err
	}
	// From the lowest balance to the highest is twice the credit, and the share is at least what has held so far.
	cooldown := func(share float64) time.Duration { return time.Duration(2*hard.busy*(1-share)/share) + kneeLasts }
	share, duty, top := p.Duty, p.Duty, hard.busy/hard.elapsed
	if err := p.repeat(ctx, t, size, hard, cooldown(share), firstRepeats); err != nil {
		return nil, err
	}
	for range 6 {
		duty = (duty + top) / 2
		p.Progress(fmt.Sprintf("it has one; trying %.0f%% busy", 100*duty))
		gentle, err := p.drive(ctx, t, size, cooldown(share), duty, time.Duration(gentleFactor*hard.elapsed))
		if err != nil {
			return nil, err
		}
		if gentle.speed > 0 && gentle.elapsed <= hard.elapsed {
			return nil, errSpell
		}
		// If it stayed fast, this is all that a drive of that length proves.
		share = max(share, min((gentle.busy-hard.busy)/(gentle.elapsed-hard.elapsed), duty))
		if gentle.speed > 0 {
			break
		}
	}
	p.Progress("making sure that it comes each time")
	if err := p.repeat(ctx, t, size, hard, cooldown(share), lastRepeats); err != nil {
		return nil, err
	}
	return &catalog.Burst{SustainedShare: share, Credit: time.Duration(hard.busy - share*hard.elapsed), ThrottledSpeed: hard.speed}, nil
}

// repeat drives the server flat out several times, and fails with errSpell unless each goes as the first did. The pauses
// differ, so that spells which keep a period of their own don't fall in step with the drives.
func (p *profiler) repeat(ctx context.Context, t *catalog.Type, size int, first drive, cooldown time.Duration, times int) error {
	for i := range times {
		_, stagger := math.Modf(float64(i) * math.Phi)
		pause := cooldown + time.Duration(stagger*(2*first.elapsed+float64(kneeLasts)))
		again, err := p.drive(ctx, t, size, pause, 1, time.Duration(2*first.elapsed))
		if err != nil {
			return err
		}
		unmeasured := first.busy == 0 || again.busy == 0 || again.speed == 0
		if unmeasured || math.Abs(again.busy-first.busy) > repeatShare*first.busy+float64(repeatSlack) {
			return errSpell
		}
	}
	return nil
}

// drive lets the server cool down, and then keeps it busy for a share of the time, until it turns slow or the time is up.
func (p *profiler) drive(ctx context.Context, t *catalog.Type, size int, cooldown time.Duration, duty float64, limit time.Duration) (drive, error) {
	if err := p.server.Idle(ctx, cooldown); err != nil {
		return drive{}, err
	}
	usual, begin := float64(t.Time(size, fewestQueries(size).Queries)), p.server.Now()
	var (
		reached drive
		busy    float64
		slow    []float64
	)
	for {
		elapsed := float64(p.server.Now() - begin)
		if len(slow) == 0 {
			reached = (drive{busy: busy, elapsed: elapsed})
			if elapsed > float64(limit) {
				return reached, nil
			}
		} else if len(slow) >= kneeBatches && elapsed-reached.elapsed >= float64(kneeLasts) {
			reached.speed = usual / stat.Mean(slow, nil)
			return reached, nil
		}
		times, err := p.fillSlots(ctx, size, t.Slots)
		if err != nil {
			return drive{}, err
		}
		took := stat.Mean(times, nil)
		busy += took
		if took > usual*(1+slowShare+t.NoiseCV) {
			slow = append(slow, took)
		} else {
			slow = slow[:0]
		}
		// Once it is slow it is driven flat out, or the pauses would let it recover before the knee is certain.
		if idle := time.Duration(busy/duty) - (p.server.Now() - begin); idle > 0 && len(slow) < 2 {
			if err := p.server.Idle(ctx, idle); err != nil {
				return drive{}, err
			}
		}
	}
}
