package httploop_test

import (
	"bufio"
	"io"
	"net/http"
	"testing"
	"time"
)

// The client may have written a request that the network is holding up. Were its connection closed in silence, it would send that again.
func TestAnIdleConnectionEndsWithAStatus(t *testing.T) {
	t.Parallel()
	conn := startWith(t, false, time.Minute, silence).dial(t)
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(conn, request("/", "first"))
	answers := bufio.NewReader(conn)
	first, err := http.ReadResponse(answers, nil)
	must(t, err)
	must(t, first.Body.Close())
	if hint := first.Header.Get("Keep-Alive"); hint != "timeout=2" {
		t.Errorf("the client is told that the connection is kept for %q", hint)
	}
	last, err := http.ReadResponse(answers, nil)
	must(t, err)
	must(t, last.Body.Close())
	if rest, err := io.ReadAll(answers); last.StatusCode != http.StatusRequestTimeout || !last.Close || len(rest) > 0 || err != nil {
		t.Errorf("it ends with %s, then %q and %v", last.Status, rest, err)
	}
}
