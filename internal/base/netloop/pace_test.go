package netloop_test

import (
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/calm"
)

func TestALoopKeepsItsPaceOnlyUnderLoad(t *testing.T) {
	const pace = 300 * time.Millisecond
	l := start(t, node.Dispatcher, netloop.Options{Pace: pace})
	span := calm.Begin()
	for range 10 {
		l.do(func() {})
	}
	if took := span.Ran(); took > 5*pace {
		t.Errorf("ten turns of an idle loop took %v", took)
	}
	for wait := time.Duration(0); wait < pace/2; {
		if span.Ran() > time.Minute {
			t.Fatal("a loop under load never waited")
		}
		for range 10_000 {
			l.Post(func() {})
		}
		asked := time.Now()
		l.do(func() {})
		wait = time.Since(asked)
	}
}
