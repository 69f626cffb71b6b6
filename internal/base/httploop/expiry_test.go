package httploop_test

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/lab/long"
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
	if hint := first.Header.Get("Keep-Alive"); hint != "timeout=4" {
		t.Errorf("the client is told that the connection is kept for %q", hint)
	}
	last, err := http.ReadResponse(answers, nil)
	must(t, err)
	must(t, last.Body.Close())
	if rest, err := io.ReadAll(answers); last.StatusCode != http.StatusRequestTimeout || !last.Close || len(rest) > 0 || err != nil {
		t.Errorf("it ends with %s, then %q and %v", last.Status, rest, err)
	}
}

// Were the connection gone when the partition heals, the client's host would get a reset, and its library would send again.
func TestAnExpiredConnectionOutlastsAPartition(t *testing.T) {
	long.Test(t)
	t.Parallel()
	e := startWith(t, false, time.Second, silence)
	conn := e.dial(t)
	must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	await(t, "connections", &e.conns, 1)
	heal := cutOff(t, conn)
	time.Sleep(2 * silence)
	if e.conns.Load() != 1 {
		t.Error("the connection was closed before the client's host had its status")
	}
	heal()
	if got, err := io.ReadAll(conn); !strings.HasPrefix(string(got), "HTTP/1.1 408") || err != nil {
		t.Errorf("it ends with %q and %v", got, err)
	}
	await(t, "connections", &e.conns, 0)
}
