package delay

import (
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"
)

const ms = time.Millisecond

func between(t *rapid.T, what string, least, most time.Duration) time.Duration {
	return time.Duration(rapid.Int64Range(least.Microseconds(), most.Microseconds()).Draw(t, what)) * time.Microsecond
}

func (p *Path) repeat(n int, samples ...time.Duration) {
	for i := range n {
		p.Observe(samples[i%len(samples)])
	}
}

// anyPath has seen anything at all, even delays that are negative or would overflow.
func anyPath(t *rapid.T) (p Path) {
	for _, d := range rapid.SliceOf(rapid.Int64()).Draw(t, "history") {
		p.Observe(time.Duration(d))
	}
	return p
}

func TestAPathAnswersFromItsLatestSamples(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, latest := anyPath(t), []time.Duration(nil)
		p.Keep(0)
		for range rapid.IntRange(1, 4*window).Draw(t, "samples") {
			d := between(t, "delay", 0, 100*ms)
			p.Observe(d)
			latest = append(latest[max(0, len(latest)+1-window):], d)
			s, last := slices.Sorted(slices.Values(latest)), len(latest)-1
			if p.Quickest() != s[0] || p.Median() != s[last/2] || p.Spread() != s[last*4/5]-s[0] {
				t.Fatalf("%v gave %v, %v and %v", s, p.Quickest(), p.Median(), p.Spread())
			}
			if p.Baseline() > max(p.Median(), time.Microsecond) || p.Spike() < 0 {
				t.Fatalf("%v gave a baseline of %v and a spike of %v", s, p.Baseline(), p.Spike())
			}
		}
	})
}

func TestOneStallMovesNoEstimate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p Path
		usual, spoiled := between(t, "usual", time.Microsecond, 20*ms), rapid.IntRange(1, 3).Draw(t, "spoiled")
		p.repeat(rapid.IntRange(window, 3*window).Draw(t, "before"), usual)
		for i := range 2 * window {
			d := usual
			if i < spoiled {
				d += between(t, "stall", 0, time.Hour)
			}
			p.Observe(d)
			if p.Quickest() != usual || p.Median() != usual || p.Baseline() != usual || p.Spread() != 0 {
				t.Fatalf("after sample %d: %+v", i, p)
			}
		}
	})
}

func TestARecurringDelayWidensTheSpreadAndDecays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var p Path
		usual, extra := between(t, "usual", time.Microsecond, 20*ms), between(t, "extra", ms, time.Second)
		p.repeat(window, usual)
		pattern := append(slices.Repeat([]time.Duration{usual}, rapid.IntRange(1, 3).Draw(t, "gap")), usual+extra)
		for range 5 {
			p.repeat(len(pattern)*window, pattern...)
			if p.Spread() != extra || p.Baseline() != usual {
				t.Fatalf("the spread is %v and the baseline %v", p.Spread(), p.Baseline())
			}
		}
		p.repeat(window, usual)
		if p.Spread() != 0 {
			t.Fatalf("calm left a spread of %v", p.Spread())
		}
	})
}

func TestNoHistoryOutlastsAWindowOfEvenDelays(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, d := anyPath(t), between(t, "delay", time.Microsecond, time.Second)
		p.repeat(window, d)
		if p.Quickest() != d || p.Median() != d || p.Baseline() != d || p.Spread()+p.Spike() != 0 {
			t.Fatalf("%+v", p)
		}
	})
}

func TestAQueueDoesNotRaiseTheBaseline(t *testing.T) {
	var p Path
	queued := []time.Duration{9 * ms, 14 * ms, 11 * ms, 20 * ms}
	p.repeat(window, ms)
	p.repeat(10*window, queued...)
	if p.Baseline() != ms {
		t.Errorf("a queue moved the baseline to %v", p.Baseline())
	}
	p.Observe(90 * ms)
	p.Observe(70 * ms)
	p.Keep(2)
	if p.Quickest() != 70*ms || p.Baseline() != ms {
		t.Errorf("with the latest two: %+v", p)
	}
	p.Keep(0)
	if p.Known() || p.Median() != 0 || p.Baseline() != ms {
		t.Errorf("with none: %+v", p)
	}
}

func TestATailIsWithinABucketOfTheTrueQuantile(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var tail Tail
		var all []time.Duration
		for range 8 {
			all = append(all, slices.Repeat([]time.Duration{between(t, "delay", 0, 16*time.Second)}, minTailSamples/8+1)...)
		}
		for _, d := range all {
			tail.Observe(d)
		}
		slices.Sort(all)
		for _, share := range []float64{0.01, 0.45, 0.8, 0.99} {
			want := all[int(share*float64(len(all)))]
			if got := tail.Quantile(share); got > want || want-got >= max(tailUnit, got/8) {
				t.Fatalf("quantile %v is %v, want %v", share, got, want)
			}
		}
	})
}

func TestATailNeedsSamplesAndFades(t *testing.T) {
	var tail Tail
	add := func(n int, d time.Duration) time.Duration {
		for range n {
			tail.Observe(d)
		}
		return tail.Quantile(0.99)
	}
	if got := add(10, time.Hour); got != 0 {
		t.Errorf("ten samples gave %v", got)
	}
	if got := add(minTailSamples, -ms); got < 15*time.Second {
		t.Errorf("stalls in 3%% of the samples gave %v", got)
	}
	tail.Fade(0.1, 1e6)
	if got := add(minTailSamples, ms); got != ms {
		t.Errorf("faded stalls gave %v", got)
	}
	add(100*minTailSamples, time.Second)
	tail.Fade(1, 2)
	if got := add(minTailSamples, ms); got != ms {
		t.Errorf("stalls past the most samples gave %v", got)
	}
}
