package profile_test

import (
	"bytes"
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/control/profile"
)

func TestBatchesGoThroughAWorkerSideBySide(t *testing.T) {
	const slots, work = 3, 5 * time.Millisecond
	var together sync.WaitGroup
	together.Add(slots)
	sent := wire.Rows{Shopper: 7, Count: 2, Format: wire.Format{IDBytes: 4}, IDs: []byte("abcdefgh")}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	timer, err := profile.ThroughWorker(ctx, func(_ context.Context, parts []wire.Rows, _ func()) ([]byte, wire.Model, error) {
		if parts[0].Count == 1 {
			return nil, wire.Model{}, errors.New("too few rows")
		}
		if &parts[0].IDs[0] == &sent.IDs[0] || !bytes.Equal(parts[0].IDs, sent.IDs) {
			t.Error("the rows have not crossed a connection intact")
		}
		together.Done()
		together.Wait()
		time.Sleep(work)
		return make([]byte, 8), wire.Model{}, nil
	}, slots)
	if err != nil {
		t.Fatal(err)
	}
	var callers sync.WaitGroup
	for range slots {
		callers.Go(func() {
			if call, err := timer([]wire.Rows{sent}); err != nil || call.Finished-call.Started < work {
				t.Errorf("it ran at %v: %v", call, err)
			}
		})
	}
	callers.Wait()
	if _, err := timer([]wire.Rows{sent.Slice(0, 1)}); err == nil || !strings.Contains(err.Error(), "too few rows") {
		t.Errorf("a failure came back as %v", err)
	}
}
