package gateway_test

import (
	"io"
	"net/http"
	"testing"
	"time"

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
