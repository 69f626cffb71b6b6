package limit

import (
	"testing"

	"pgregory.net/rapid"
)

// queue models hosts that carry a share of the usual batches. The rest wait, and queries are missed once they wait too long.
type queue struct {
	Limit
	carries float64
	backlog float64 // in reviews' worth of the usual batches
}

// review returns the share of the usual batches that were answered in time.
func (q *queue) review() (good float64) {
	// At 100 ms a review and a deadline of 60 ms, 6 ms of queueing are tolerated, and no frame waits over two deadlines.
	const tolerated, longest = 0.06, 1.2
	share := q.Share()
	q.backlog = min(max(0, q.backlog+share-q.carries), longest*q.carries)
	wait := q.backlog / q.carries
	missed := min(1, max(0, (wait-tolerated)/(longest/2)))
	good = min(share, q.carries) * (1 - missed)
	q.Review(Sample{wait / tolerated, missed, good}, 0)
	return good
}

// anyLimit has been through any reviews at all, and stayed within its bounds.
func anyLimit(t *rapid.T) (l Limit) {
	for range rapid.IntRange(0, 60).Draw(t, "reviews") {
		was, floor := l.Share(), rapid.SampledFrom([]float64{0, 0, 0.1, 0.5, 1}).Draw(t, "floor")
		missed := rapid.SampledFrom([]float64{0, 0.05, 0.3, 1}).Draw(t, "missed")
		l.Review(Sample{rapid.SampledFrom([]float64{-1, 0.8, 1.1, 3, 50}).Draw(t, "delay"), missed, was * (1 - missed)}, floor)
		if got := l.Share(); !(got <= 1 && got+1e-9 >= max(MinShare, was/2, min(was, floor))) {
			t.Fatalf("the share went from %v to %v, with a floor of %v", was, got, floor)
		}
	}
	return l
}

func (l *Limit) reviewsToRecover(delay, missed float64) (reviews int) {
	for ; l.Share() < 1 && reviews < 1000; reviews++ {
		l.Review(Sample{delay, missed, l.Share() * (1 - missed)}, 0)
	}
	return reviews
}

func TestTheLimitFindsWhatTheHostsCarryAndRecovers(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		q := queue{Limit: anyLimit(t), carries: rapid.Float64Range(0.15, 0.95).Draw(t, "carries")}
		const settle, measure = 30, 300
		sum := 0.0
		for i := range settle + measure {
			if good := q.review(); i >= settle {
				sum += good
			}
		}
		if used := sum / measure / q.carries; used < 0.8 {
			t.Fatalf("%.0f%% of what the hosts carry was in time", 100*used)
		}
		q.carries = 2
		for range 25 {
			q.review()
		}
		if q.Share() != 1 {
			t.Fatalf("after the cure the share is %v", q.Share())
		}
	})
}

func TestNoSteadyInputHoldsTheLimitDown(t *testing.T) {
	for name, c := range map[string]struct {
		delay, missed float64
		reviews       int
	}{
		"calm":                           {0, 0, 22},
		"misses without delay":           {0.5, 1, 22},
		"delay without misses":           {50, 0, 22},
		"delay with few misses":          {50, 0.03, 22},
		"a little delay, and misses":     {0.8, 0.5, 240},
		"a delay that no cut cures":      {5, 0.5, 15},
		"a slight one that no cut cures": {1.01, 0.031, 60},
	} {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			l := anyLimit(t)
			if got := l.reviewsToRecover(c.delay, c.missed); got > c.reviews {
				t.Fatalf("it took %d reviews", got)
			}
		}))
	}
}

func TestAFirstSpellIsOverWithinASecond(t *testing.T) {
	const second = 10 // reviews
	for spell := 1; spell < trialReviews; spell++ {
		var l Limit
		for range spell {
			l.Review(Sample{50, 1, 0}, 0)
		}
		if cut, got := l.Share(), l.reviewsToRecover(0, 0); cut > 0.5 || got > second {
			t.Errorf("a spell of %d reviews cut the share to %v, and it was back after %d", spell, cut, got)
		}
	}
}

// Stalls miss a share of the queries at any limit, and look like a queue at some reviews.
func TestALimitThatBringsNoGoodputIsSeldomEngaged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		const reviews = 3000
		l, missed, every := anyLimit(t), rapid.Float64Range(firstMissed, 0.8).Draw(t, "missed"), rapid.IntRange(1, 5).Draw(t, "every")
		shares := 0.0
		for i := range reviews {
			s := Sample{0.05, missed, l.Share() * (1 - missed)}
			if i%every == 0 {
				s.Delay = 4
			}
			l.Review(s, 0)
			shares += l.Share()
		}
		if kept := shares / reviews; kept < 0.9 {
			t.Fatalf("%.0f%% of the goodput was kept", 100*kept)
		}
	})
}

func TestALimitThatWasLiftedStillMeetsACollapse(t *testing.T) {
	var q queue
	for range 2 * trialReviews {
		q.Review(Sample{4, 0.4, q.Share() * 0.6}, 0.5)
	}
	if q.Engaged() {
		t.Fatal("a limit that cured nothing is engaged")
	}
	q.carries = 0.4
	for range trialReviews {
		q.review()
	}
	if !q.Engaged() {
		t.Error("the hosts are overloaded, and it isn't engaged")
	}
}

// The hosts carry the whole load, with a little delay that grows with it. Some of them stall, and miss queries at any limit.
func TestStallsDoNotHoldTheLimitDownAfterACollapse(t *testing.T) {
	const missed = 0.15
	var l Limit
	for range trialReviews / 2 {
		l.Review(Sample{5, 1, 0}, 0)
	}
	for range 5 * trialReviews {
		l.Review(Sample{0.8 * (l.Share() - 0.5), missed, l.Share() * (1 - missed)}, 0)
	}
	if l.Engaged() {
		t.Errorf("the share is still %.2f", l.Share())
	}
}
