package predlog_test

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/payload"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/predlog"
)

func TestTheShareIsSampledWithOrWithoutADigest(t *testing.T) {
	const queries = 100_000
	for _, share := range []float64{0.01, 0.5, 1} {
		log, _ := predlog.New(share)
		var byDigest, byKey float64
		for i := range queries {
			id := strconv.Itoa(i)
			if log.Samples(wire.Key(id), new(wire.DigestOf(id))) {
				byDigest++
			}
			if log.Samples(wire.Key(id), new(wire.Digest)) {
				byKey++
			}
		}
		if want := share * queries; max(math.Abs(byDigest-want), math.Abs(byKey-want)) > want/10 {
			t.Errorf("a share of %v sampled %v and %v of %d", share, byDigest, byKey, queries)
		}
	}
}

func TestABadShareIsRefused(t *testing.T) {
	for _, share := range []float64{0, -1, 1.5, math.NaN()} {
		if _, err := predlog.New(share); err == nil {
			t.Errorf("%v was taken", share)
		}
	}
}

// The protocols release their buffers at once, which a test then overwrites.
func TestEntriesKeepTheirBytesWithinTheBoundAndLeakNothing(t *testing.T) {
	watcher := payload.Watch()
	defer watcher.Stop()
	log, _ := predlog.New(1)
	r, responses := rand.New(rand.NewPCG(1, 2)), uint64(0)
	lend := func(fill byte) payload.Ref { return payload.Copy(bytes.Repeat([]byte{fill}, 1+r.IntN(1<<r.IntN(22)))) }
	isAll := func(b []byte, fill byte) bool { return len(b) > 0 && bytes.Count(b, []byte{fill}) == len(b) }
	for round := range 3 {
		for i := range 200 * round {
			fill := byte(i % 100)
			rows, outcome := lend(fill), wire.Outcome(r.IntN(2)*r.IntN(int(wire.Outcomes)))
			e := log.Open(predlog.Query{Target: uint64(fill)}, &wire.Rows{Count: 1, Features: rows.Bytes(), Buffer: rows})
			rows.Release()
			for _, outcome := range []wire.Outcome{wire.Predicted, outcome} { // the second takes the place of the first
				body, piece := lend(fill+1), lend(fill+1)
				e.Respond(0, &wire.Reply{Outcome: outcome, Body: body.Bytes(), Buffer: body}, piece)
				body.Release()
				piece.Release()
			}
			if e == nil || outcome.IsResponse() {
				responses++
			}
			e.Close()
			if log.Held() > predlog.MaxHeldBytes {
				t.Fatalf("%d bytes are held", log.Held())
			}
		}
		for _, e := range log.Take() {
			predicted := e.Reply.Outcome == wire.Predicted
			if !isAll(e.Rows.Features, byte(e.Target)) || isAll(e.AppendBody(nil), byte(e.Target)+1) != predicted {
				t.Fatalf("an entry that is %v has other bytes than it was given", e.Reply.Outcome)
			}
			e.Release()
			log.Count(config.Logged{Written: 1})
		}
	}
	if c := log.TakeCounts(); c.NoMemory == 0 || c.Written+c.NoMemory != responses || log.Held() != 0 || len(watcher.Held()) > 0 {
		t.Errorf("of %d responses %+v are counted, and %d bytes in %d buffers are held", responses, c, log.Held(), len(watcher.Held()))
	}
}
