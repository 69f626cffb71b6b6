package modelclient

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

func TestAServerNeedsNoMetadataOfItsOwn(t *testing.T) {
	for status, usable := range map[int]bool{404: true, 501: true, 401: false, 500: false} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(status) }))
		t.Cleanup(server.Close)
		c, err := Open(server.URL + "/v2/models/m")
		must(t, err)
		t.Cleanup(c.Close)
		if _, err := c.Negotiate(t.Context()); (err == nil) != usable {
			t.Errorf("a status of %d gave %v", status, err)
		}
	}
}

// dialNagleServer returns one call of a server that leaves Nagle's algorithm on, and writes an answer's head and body apart.
func dialNagleServer(t *testing.T) (exchange func()) {
	t.Helper()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.(http.Flusher).Flush()
		_, _ = io.WriteString(w, "{}")
	}))
	server.Config.ConnState = func(c net.Conn, _ http.ConnState) { _ = c.(*net.TCPConn).SetNoDelay(false) }
	server.Start()
	t.Cleanup(server.Close)
	c, err := Open(server.URL + "/v2/models/m")
	must(t, err)
	t.Cleanup(c.Close)
	return func() { must(t, c.Ready(t.Context())) }
}

// The kernel delays an acknowledgement for 40 ms. The quickest of many exchanges shows that, however busy the host is.
func TestAnAnswerInTwoWritesWaitsForNoDelayedAcknowledgement(t *testing.T) {
	exchange, quickest := dialNagleServer(t), time.Hour
	for range 20 { // a new connection's first packets are acknowledged at once
		exchange()
	}
	for range 20 {
		start := time.Now()
		exchange()
		quickest = min(quickest, time.Since(start))
	}
	if quickest > 30*time.Millisecond {
		t.Errorf("the quickest exchange took %v", quickest)
	}
}
