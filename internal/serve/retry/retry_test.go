package retry_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

// Whatever comes back, in whatever order, a verdict needs two strikes on the query as it was sent, and comes by the third.
func TestAVerdictNeedsTwoStrikes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10_000) {
		random := rand.New(rand.NewPCG(seed, 0))
		var s retry.Strikes
		var counted []retry.Failure
		for step := retry.Again; step != retry.Invalid && step != retry.ModelError; {
			f := retry.Failure{Strike: wire.StrikeRejected + wire.Strike(random.IntN(2)), AsSent: random.IntN(2) == 0, Retry: s.Any() && random.IntN(2) == 0}
			step = s.Judge(f)
			if step != retry.Stale && f.AsSent {
				counted = append(counted, f)
			}
			n := len(counted)
			confirmed := n >= 2 && f.AsSent && f.Retry
			switch {
			case n > 3:
				t.Fatalf("seed %d: there is no verdict after %+v", seed, counted)
			case step == retry.Invalid && (!confirmed || f.Strike != wire.StrikeRejected || counted[n-2].Strike != wire.StrikeRejected):
				t.Fatalf("seed %d: it is invalid after %+v", seed, counted)
			case step == retry.ModelError && (!confirmed || f.Strike != wire.StrikeErred):
				t.Fatalf("seed %d: it is a model error after %+v", seed, counted)
			}
		}
	}
}

func serves(string) bool { return false }

// crash has so many servers go down under one query.
func crash(c *retry.Crashes, now time.Duration, content retry.Content, how retry.Loss, servers int) {
	var s retry.Suspicion
	for i := range servers {
		on := retry.Machine{Name: fmt.Sprint(i), Since: now}
		if first, counts := s.Add(on); counts {
			c.Note(now, retry.Crash{Content: content, Arrived: now - 1, On: on, First: first, How: how})
		}
	}
}

func TestAContentsStandingFadesUntilNoQueryIsRead(t *testing.T) {
	t.Parallel()
	content := retry.Content{Rows: &wire.Rows{Features: make([]byte, 1000)}}
	similar := retry.Content{Rows: &wire.Rows{Features: bytes.Clone(content.Rows.Features)}}
	similar.Rows.Features[500] = 1
	ages := []time.Duration{0, 8 * time.Second, 30 * time.Second, time.Minute, time.Hour}
	for _, c := range []struct {
		how     retry.Loss
		servers int
		want    []retry.Standing
	}{
		{retry.WorkerLost, 1, []retry.Standing{retry.Suspect, retry.Unknown, retry.Unknown, retry.Unknown, retry.Unknown}},
		{retry.WorkerLost, 2, []retry.Standing{retry.Withheld, retry.Suspect, retry.Suspect, retry.Suspect, retry.Unknown}},
		{retry.Crashed, 1, []retry.Standing{retry.Suspect, retry.Suspect, retry.Unknown, retry.Unknown, retry.Unknown}},
		{retry.Crashed, 2, []retry.Standing{retry.Condemned, retry.Condemned, retry.Condemned, retry.Suspect, retry.Unknown}},
		{retry.TurnedAway, 1, []retry.Standing{retry.Suspect, retry.Suspect, retry.Unknown, retry.Unknown, retry.Unknown}},
		{retry.TurnedAway, 2, []retry.Standing{retry.Withheld, retry.Withheld, retry.Withheld, retry.Suspect, retry.Unknown}},
	} {
		var crashes retry.Crashes
		crash(&crashes, time.Second, content, c.how, c.servers)
		for i, age := range ages {
			crashes.Sweep(time.Second + age)
			got, _ := crashes.Recall(time.Second+age, content, serves)
			other, _ := crashes.Recall(time.Second+age, similar, serves)
			if got != c.want[i] || other != retry.Unknown || crashes.Empty() != (got == retry.Unknown) {
				t.Errorf("%+v, after %v: the standing is %v, and that of a similar content %v", c, age, got, other)
			}
		}
	}
}

func TestOtherDispatchersLearnOfACulpritAndOfItsScores(t *testing.T) {
	t.Parallel()
	var here, there retry.Crashes
	content := retry.Content{Rows: &wire.Rows{Features: []byte("fatal")}, Salt: 7}
	crash(&here, time.Second, content, retry.Crashed, 2)
	there.Hear(time.Second, here.Untold())
	if got, _ := there.Recall(time.Second, content, serves); got != retry.Condemned {
		t.Errorf("its standing is %v", got)
	}
	here.Scored(content)
	there.Hear(time.Second, here.Untold())
	if !here.Empty() || !there.Empty() {
		t.Error("it is still remembered")
	}
}

// BenchmarkRecall is what a healthy query of 300 KB costs on its arrival, while so many other contents are remembered.
func BenchmarkRecall(b *testing.B) {
	healthy := retry.Content{Rows: &wire.Rows{Features: make([]byte, 300_000)}}
	for _, remembered := range []int{0, 100} {
		b.Run(fmt.Sprint(remembered), func(b *testing.B) {
			var crashes retry.Crashes
			for i := range remembered {
				crash(&crashes, time.Second, retry.Content{Rows: &wire.Rows{Features: []byte{byte(i)}}}, retry.Crashed, 2)
			}
			for b.Loop() {
				crashes.Recall(time.Second, healthy, serves)
			}
		})
	}
	b.Run("itself", func(b *testing.B) {
		var crashes retry.Crashes
		crash(&crashes, time.Second, healthy, retry.Crashed, 2)
		for b.Loop() {
			crashes.Recall(time.Second, healthy, serves)
		}
	})
}
