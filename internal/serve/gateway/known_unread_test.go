package gateway_test

import (
	"bytes"
	"io"
	"testing"
	"time"

	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// Its ID is renewed for as long as it waits, so a caller with enough such answers uses the dispatcher's CPU up.
func TestKnownIssueAnAnswerThatIsNeverReadIsCountedOrDropped(t *testing.T) {
	known.Issue(t, "an answer that the kernel has taken leaves every limit, and its hold has no end")
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		conn := askAndLeaveInTheKernel(t, d.HTTP, "a", 0)
		time.Sleep(5 * time.Minute)
		open, _ := d.Gateway.Load()
		_ = conn.SetReadDeadline(time.Now().Add(10 * time.Second))
		got, _ := io.ReadAll(conn) // a dropped answer is cut short
		if open == 0 && bytes.Contains(got, []byte("]}]}")) {
			t.Error("after five minutes the gateway still held the answer, and counted it against no limit")
		}
	})
}
