package admin

import (
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"testing"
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
