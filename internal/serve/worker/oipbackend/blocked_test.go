package oipbackend_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/lab/long"
	"larkspur/lab/mocktriton"
	"larkspur/lab/tiny"
)

func TestALoadThatBlocksItsServerIsNoCrash(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		downloaded := make(chan struct{})
		finish := sync.OnceFunc(func() { close(downloaded) })
		defer finish()
		b := newSharedBox(t, "http", apart, mocktriton.Options{Blocks: true, Download: func(model string, _ int) error {
			if model == "b-1" {
				<-downloaded
			}
			return nil
		}})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.keepAsking("a/1")
		b.order("a/1", "b/1", "c/1")
		tiny.Eventually(t, "a/1 is paused", func() bool { return len(b.report.Load().Held) == 0 })
		tiny.Eventually(t, "the next load has begun", func() bool { return len(b.report.Load().Overdue) == 1 })
		time.Sleep(6 * time.Second) // that load first gives the server 5 s to answer
		finish()
		b.awaitAnswers("a/1", "b/1", "c/1")
		if failed := b.report.Load().Failed; len(failed) > 0 || b.Downloads("a-1") > 1 {
			t.Errorf("the failures are %#v, and a/1 was loaded %d times", failed, b.Downloads("a-1"))
		}
	})
}

// A version that came back would be sent batches that get no answer. The leader would then take the machine for lost, and order the
// same load on the next one before it heard of the failure.
func TestVersionsStayPausedOnAServerThatIsStillSilentWhenItsLoadRunsOutOfTime(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		b := startSharedBoxWithin(t, 3*time.Second, "http", apart, mocktriton.Options{Blocks: true}, 1)
		b.put("b", 1, mocktriton.Weights{Fault: mocktriton.HangsInLoad})
		tiny.Eventually(t, "a/1 is held", func() bool {
			b.order("a/1")
			return len(b.report.Load().Held) == 1
		})
		b.order("a/1", "b/1")
		tiny.Eventually(t, "a/1 is paused", func() bool { return len(b.report.Load().Held) == 0 })
		tiny.Eventually(t, "b/1 fails", func() bool {
			h := b.report.Load()
			if len(h.Held) > 0 {
				t.Fatal("a/1 is back, on a server that answers nothing")
			}
			return len(h.Failed) > 0
		})
	})
}

func TestALoadWaitsForTheMemoryOfASlowUnload(t *testing.T) {
	long.Test(t)
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "grpc", apart, mocktriton.Options{UnloadTakes: 6 * time.Second})
		b.order("a/1")
		b.awaitAnswers("a/1")
		b.order("b/1")
		b.awaitAnswers("b/1")
		if b.Peak() > 1 {
			t.Error("both versions took memory at once")
		}
	})
}

func TestAFailureSaysWhetherAnotherTryMayMendIt(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		b := newSharedBox(t, "http", numbered, mocktriton.Options{Download: func(model string, _ int) error {
			if model == "b" {
				return errors.New("the store is away")
			}
			return nil
		}})
		b.order("a/1", "b/1")
		if f := b.awaitFailure("b/1", "the store is away"); f.Retry != wire.RetryAnywhere {
			t.Errorf("the failure is %#v", f)
		}
		b.put("a", 2, mocktriton.Weights{})
		b.configure("a", mocktriton.Config{Bias: otherBias})
		b.order("a/1", "a/2")
		if f := b.awaitFailure("a/2", "configuration"); f.Retry != wire.NoRetry {
			t.Errorf("the failure is %#v", f)
		}
	})
}
