package e2e

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/lab/known"
)

// startProxy returns a proxy that is ready, and its REST address.
func (c cluster) startProxy() (*command, string) {
	free, err := new(net.ListenConfig).Listen(c.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		c.Fatal(err)
	}
	addr := free.Addr().String()
	_ = free.Close()
	proxy := c.start("proxy", "--http", addr, "--grpc", "")
	c.await("the proxy", func() bool {
		code, _ := statusAndText(http.Get("http://" + addr + "/v2/health/ready")) //nolint:bodyclose // statusAndText closes it
		return code == http.StatusOK
	})
	return proxy, addr
}

func namedQuery(id string, deadline time.Duration, products int) string {
	return fmt.Sprintf(`{"id":%q,"parameters":{"timeout":%d},"inputs":[{"name":"shopper","datatype":"UINT64","shape":[1],"data":[7]},`+
		`{"name":"products","datatype":"UINT64","shape":[%d],"data":[%s1]}]}`, id, deadline.Microseconds(), products, strings.Repeat("1,", products-1))
}

// sendUnread sends a query on a connection of its own, whose socket has next to no room for the answer.
func (c cluster) sendUnread(addr, body string) net.Conn {
	dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	conn, err := dialer.DialContext(c.Context(), "tcp", addr)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { _ = conn.Close() })
	_, _ = fmt.Fprintf(conn, "POST /v2/models/ranker/infer HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
	return conn
}

func TestKnownIssueAnAnswerInADeadProxysKernelKeepsItsID(t *testing.T) {
	known.Issue(t, "an ID is let go while its answer still waits in the kernel of a proxy that has stopped")
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	c.expectOnePrediction(addr, 20*time.Second, func() { proxy.signal(syscall.SIGSTOP) })
}

func TestKnownIssueAShortQuerysAnswerKeepsItsIDWhileItsGatewayIsStopped(t *testing.T) {
	known.Issue(t, "with a deadline of 2.5 s or less an ID has no pin, and is let go while its answer waits in a stopped gateway's host")
	c := newUser(t).startCluster()
	d := c.Dispatchers[1]
	c.expectOnePrediction(d.HTTP, 2500*time.Millisecond, func() {
		for pid, line := range c.family() {
			if words := strings.Fields(line); len(words) > 1 && words[1] == "dispatcher" && strings.Contains(line, d.Name) {
				_ = syscall.Kill(pid, syscall.SIGSTOP)
			}
		}
	})
}

// expectOnePrediction stops a server whose kernel has an answer, repeats the ID at the first dispatcher, and then reads the answer.
func (c cluster) expectOnePrediction(addr string, deadline time.Duration, stop func()) {
	first := c.sendUnread(addr, namedQuery("a", deadline, 200))
	status := make([]byte, len("HTTP/1.1 200"))
	if _, _ = io.ReadFull(first, status); string(status) != "HTTP/1.1 200" {
		c.Fatalf("the first attempt got %q", status)
	}
	time.Sleep(500 * time.Millisecond)
	stop()
	time.Sleep(9 * time.Second)
	again := c.infer(namedQuery("a", deadline, 1))
	_ = first.SetReadDeadline(time.Now().Add(3 * time.Second))
	if rest, _ := io.ReadAll(first); strings.HasSuffix(strings.TrimSpace(string(rest)), "]}]}") && again == http.StatusOK {
		c.Error("both attempts got predictions")
	}
}

func TestKnownIssueAProxyThatWakesEndsNewQueriesInTime(t *testing.T) {
	known.Issue(t, "a new request waits behind those that came while the proxy was paused")
	const deadline, backlog = 20 * time.Millisecond, 3000
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	proxy.signal(syscall.SIGSTOP)
	for i := range backlog {
		c.sendUnread(addr, namedQuery(fmt.Sprint(i), deadline, 10))
	}
	time.Sleep(time.Second)
	proxy.signal(syscall.SIGCONT)
	sent := time.Now()
	_, _ = c.sendUnread(addr, namedQuery("new", deadline, 10)).Read(make([]byte, 1))
	if took := time.Since(sent); took > 2*deadline {
		t.Errorf("its outcome took %v", took)
	}
}
