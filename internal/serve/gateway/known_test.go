package gateway_test

import (
	"io"
	"net/http"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestKnownIssueARESTRequestIsNotAcceptedAfterAShortPartition(t *testing.T) {
	known.Issue(t, "a partition between two keep-alives leaves no trace on an HTTP/1.1 connection")
	p := new(partition)
	conn := dial(t, p.before(t, tiny.Start(t, tiny.Options{}).Dispatchers[0].HTTP))
	_, _ = io.WriteString(conn, post(body("first", 0)))
	readAnswer(t, conn)
	p.Lock()
	time.AfterFunc(700*time.Millisecond, p.Unlock)
	_, _ = io.WriteString(conn, post(body("held", 0)))
	if code, text := readAnswer(t, conn); code != http.StatusServiceUnavailable {
		t.Errorf("got %d %s", code, text)
	}
}

func TestKnownIssueAClientThatWritesBeforeItReadsIsServedAfterIdling(t *testing.T) {
	known.Issue(t, "its request comes ahead of its answer to a ping, as one that a proxy has held up does")
	conn := dial(t, tiny.Start(t, tiny.Options{}).Dispatchers[0].GRPC)
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer := http2.NewFramer(conn, conn)
	_ = framer.WriteSettings()
	time.Sleep(3 * time.Second)
	writeCall(framer, 1, "a")
	for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
		if frame.Header().Type == http2.FrameData {
			return
		}
	}
	t.Error("it got no prediction")
}
