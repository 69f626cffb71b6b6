package gateway_test

import (
	"bufio"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestLargeJSONAnswersThatCannotBeginWithinTwoDeadlinesAreRefused(t *testing.T) {
	const queries = 60
	_, d := beforeAPadder(t, 2<<20)
	ask := func(deadline time.Duration) (status int, began time.Duration) {
		conn, sent := dial(t, d.HTTP), time.Now()
		_, _ = io.WriteString(conn, post(body("", deadline)))
		r, err := http.ReadResponse(bufio.NewReader(conn), nil)
		began = time.Since(sent)
		if err != nil {
			t.Error(err)
			return 0, began
		}
		_, _ = conn.Close(), r.Body.Close()
		return r.StatusCode, began
	}
	alone := time.Hour
	for range 15 { // so that one of them has the host to itself
		status, began := ask(time.Minute)
		alone = min(alone, began)
		if status != http.StatusOK {
			t.Fatalf("alone, it got %d", status)
		}
	}
	// Two encoders can finish about 15 in two such deadlines.
	var all sync.WaitGroup
	var predicted atomic.Int64
	for range queries {
		all.Go(func() {
			if status, _ := ask(alone * 4); status == http.StatusOK {
				predicted.Add(1)
			}
		})
	}
	all.Wait()
	if predicted.Load() > queries*2/3 {
		t.Errorf("one takes %v, and %d got predictions", alone, predicted.Load())
	}
	awaitIdle(t, d.Gateway)
}
