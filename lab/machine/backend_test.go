package machine

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/worker"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual"
)

var tenMillis = catalog.Curve{{Products: 100, Time: 10 * time.Millisecond}}

type bench struct {
	*virtual.World
	*Backend
}

func boot(name string, t catalog.Type) bench {
	w := virtual.NewWorld(1)
	t.Curve, t.Slots = tenMillis, max(t.Slots, 1)
	return bench{w, NewBackend(w.Start(node.Peer{Role: node.Worker, Name: name}), t, 1)}
}

// runBatch runs one job, and returns the milliseconds until its result left.
func (b bench) runBatch(j *worker.Job) float64 {
	begin, done := b.Now(), false
	j.Products, j.Started, j.Done = 100, b.env.Now(), func(*worker.Job, time.Duration, error) { done = true }
	b.Backend.Start(j)
	b.RunUntil(time.Second, func() bool { return done })
	return float64(b.Now()-begin) / float64(time.Millisecond)
}

func TestNoiseHasMeanOneAndItsCV(t *testing.T) {
	b := boot("m", catalog.Type{NoiseCV: 0.5})
	times := make([]float64, 50_000)
	for i := range times {
		times[i] = b.runBatch(new(worker.Job))
	}
	if mean, sd := stat.MeanStdDev(times, nil); math.Abs(mean-10) > 0.1 || math.Abs(sd/mean-0.5) > 0.01 {
		t.Fatalf("mean %v, cv %v", mean, sd/mean)
	}
}

func TestEachPartAddsTheQueryTime(t *testing.T) {
	b := boot("m", catalog.Type{QueryTime: 2 * time.Millisecond})
	b.Slow(2)
	if took := b.runBatch(&worker.Job{Parts: make([]wire.Rows, 3)}); took != 32 {
		t.Fatalf("three parts took %v ms, and 2 × (10 + 3 × 2) is 32", took)
	}
}

func TestEachMachineDrawsOneSpeed(t *testing.T) {
	times := make([]float64, 1000)
	for i := range times {
		b := boot(fmt.Sprint("m", i), catalog.Type{SpeedSpread: 0.1})
		times[i] = b.runBatch(new(worker.Job))
		if b.runBatch(new(worker.Job)) != times[i] {
			t.Fatal("its speed changed")
		}
	}
	low, mean, high := floats.Min(times), stat.Mean(times, nil), floats.Max(times)
	if low < 9 || low > 9.02 || math.Abs(mean-10) > 0.05 || high > 11 || high < 10.98 {
		t.Fatalf("from %v to %v, with mean %v", low, high, mean)
	}
}

func TestBusyMachinePassesItsKneeAndRecovers(t *testing.T) {
	b := boot("m", catalog.Type{Burst: &catalog.Burst{SustainedShare: 0.8, Credit: 201 * time.Millisecond, ThrottledSpeed: 0.5}})
	for i := range 300 { // each batch costs 2 ms of credit
		if took := b.runBatch(new(worker.Job)); (i <= 100 && took != 10) || (i > 100 && took != 20) {
			t.Fatalf("batch %d took %v ms", i, took)
		}
	}
	b.RunFor(400 * time.Millisecond)
	if took := b.runBatch(new(worker.Job)); took != 10 {
		t.Fatalf("after a cooldown: %v ms", took)
	}
}

func TestSlowdownStartsAndEnds(t *testing.T) {
	b := boot("m", catalog.Type{})
	for _, factor := range []float64{3, 1} {
		b.Slow(factor)
		if b.runBatch(new(worker.Job)) != 10*factor {
			t.Fatalf("factor %v had no effect", factor)
		}
	}
}

func TestMergedBatchScoresEachPartForItsShopper(t *testing.T) {
	rows := wire.Rows{Shopper: 1, Count: 2, Format: wire.Format{IDBytes: 4}, IDs: []byte("abcdefgh")}
	other := rows
	other.Shopper = 2
	j := &worker.Job{Parts: []wire.Rows{rows, other}}
	boot("m", catalog.Type{}).runBatch(j)
	if want := twotower.Append(twotower.Append(nil, &rows), &other); !bytes.Equal(j.Scores, want) || bytes.Equal(want[:8], want[8:]) {
		t.Fatalf("got %x, want %x", j.Scores, want)
	}
}
