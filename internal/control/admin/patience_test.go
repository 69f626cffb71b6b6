package admin

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"testing/synctest"
	"time"
)

func TestACommandWaitsForControllersThatAreRestarting(t *testing.T) {
	c := startCluster(t)
	client := c.client()
	must(client.Status(t.Context()))
	// Until it serves, this port breaks each connection, as that of a controller that is going down does.
	port := must(net.Listen("tcp", "127.0.0.1:0")).(*net.TCPListener)
	defer port.Close()
	go func() {
		_ = port.SetDeadline(time.Now().Add(time.Second))
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			_, _ = conn.Read(make([]byte, 4096))
			conn.Close()
		}
		_ = port.SetDeadline(time.Time{})
		_ = http.Serve(port, httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.admins[0]}))
	}()
	client.controllers = []string{port.Addr().String()}
	if _, err := client.Status(t.Context()); err != nil {
		t.Error(err)
	}
}

// restarting is a controller that is down until a time, and then recovers for 2.5 s.
type restarting struct{ back time.Time }

func (r restarting) RoundTrip(*http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	switch up := time.Since(r.back); {
	case up < 0:
		return nil, io.EOF
	case up < 2500*time.Millisecond:
		write(w, reply{Error: errorf(http.StatusServiceUnavailable, "recovering")})
	default:
		write(w, value(struct{}{}))
	}
	return w.Result(), nil
}

func TestACommandAlsoWaitsForTheRecoveryThatFollowsARestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for down := range 10 {
			client := &Client{controllers: []string{"a:1"}, http: http.Client{Transport: restarting{time.Now().Add(time.Duration(down) * time.Second)}}}
			if _, err := client.Status(t.Context()); err != nil {
				t.Errorf("after %d s down: %v", down, err)
			}
		}
	})
}
