package gateway_test

import (
	"testing"
	"time"

	"larkspur/lab/known"
)

func TestKnownIssueAQueryOnAnIdleConnectionSurvivesAStop(t *testing.T) {
	known.Issue(t, "HTTP/1.1 can announce an end only in an answer, and a stop can't wait for every idle client")
	_, d := beforeAPadder(t, 4)
	p := new(partition)
	ask := reconnecting(t, p.relay(t, d))
	ask("")
	time.Sleep(1500 * time.Millisecond)
	time.AfterFunc(100*time.Millisecond, p.cut()) // its way takes that long
	d.Post(func() { d.Gateway.Stop(func() {}) })
	if got := ask(""); got != gotPrediction {
		t.Errorf("it got %s", got)
	}
}
