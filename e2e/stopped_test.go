package e2e

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/lab/calm"
)

// startProxy returns a proxy that is ready, and its REST address.
func (c cluster) startProxy() (*command, string) {
	addr := freeAddr(c.T)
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
	conn := c.dialUnread(addr)
	postOn(conn, body)
	return conn
}

func (c cluster) dialUnread(addr string) net.Conn {
	dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	conn, err := dialer.DialContext(c.Context(), "tcp", addr)
	if err != nil {
		c.Fatal(err)
	}
	c.Cleanup(func() { _ = conn.Close() })
	return conn
}

func postOn(conn net.Conn, body string) {
	_, _ = fmt.Fprintf(conn, "POST /v2/models/ranker/infer HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", len(body), body)
}

// signalDispatcher sends a signal to the second dispatcher, and returns its process ID.
func (c cluster) signalDispatcher(s syscall.Signal) int {
	for pid, line := range c.family() {
		if words := strings.Fields(line); len(words) > 1 && words[1] == "dispatcher" && strings.Contains(line, c.Dispatchers[1].Name) {
			_ = syscall.Kill(pid, s)
			return pid
		}
	}
	c.Fatal("the second dispatcher doesn't run")
	return 0
}

func TestAnAnswerInADeadProxysKernelKeepsItsID(t *testing.T) {
	t.Parallel()
	for _, deadline := range []time.Duration{20 * time.Second, time.Second} {
		t.Run(deadline.String(), func(t *testing.T) {
			c := newUser(t).startCluster()
			proxy, addr := c.startProxy()
			c.expectOnePrediction(addr, deadline, func() { proxy.signal(syscall.SIGSTOP) })
		})
	}
}

// The proxy hangs up on the dispatchers, so they can't tell it from one that has died.
func TestAnAnswerInAStoppedProxysKernelKeepsItsIDThoughItsDispatcherStopsToo(t *testing.T) {
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	c.expectOnePrediction(addr, 20*time.Second, func() {
		thaw := c.freeze("dispatcher")
		time.Sleep(2 * time.Second)
		proxy.signal(syscall.SIGSTOP)
		thaw()
		time.Sleep(4 * time.Second)
	})
}

func TestAShortQuerysAnswerKeepsItsIDWhileItsGatewayIsStopped(t *testing.T) {
	c := newUser(t).startCluster()
	c.expectOnePrediction(c.Dispatchers[1].HTTP, 2500*time.Millisecond, func() { c.signalDispatcher(syscall.SIGSTOP) })
}

// No one holds the ID of such an answer, and a slow reader could take any time over it.
func TestAnAnswerInAKilledServersKernelIsDropped(t *testing.T) {
	c := newUser(t).startCluster()
	proxy, addr := c.startProxy()
	atProxy, _ := c.leaveInTheKernel(addr, 2*time.Second)
	atGateway, _ := c.leaveInTheKernel(c.Dispatchers[1].HTTP, 2*time.Second)
	proxy.signal(syscall.SIGKILL)
	dispatcher := c.signalDispatcher(syscall.SIGKILL)
	calm.Within(t, time.Second, "both have ended", func() bool { return proxy.ended() && syscall.Kill(dispatcher, 0) != nil })
	if fromProxy, fromGateway := arrivesWhole(atProxy), arrivesWhole(atGateway); fromProxy || fromGateway {
		t.Errorf("the proxy's answer arrived: %v; the gateway's: %v", fromProxy, fromGateway)
	}
}

// leaveInTheKernel returns a connection on which only the start of a prediction has arrived, and its ID.
func (c cluster) leaveInTheKernel(addr string, deadline time.Duration) (conn net.Conn, id string) {
	id = rand.Text()
	c.need(c.expectStatus("an ID's first attempt", http.StatusOK, func() (code int) {
		conn = c.sendUnread(addr, namedQuery(id, deadline, 200))
		start := make([]byte, len("HTTP/1.1 200"))
		_, _ = io.ReadFull(conn, start)
		_, _ = fmt.Sscanf(string(start), "HTTP/1.1 %d", &code) // it stays 0 without a response
		return code
	}))
	return conn, id
}

func arrivesWhole(conn net.Conn) bool {
	_ = conn.SetReadDeadline(time.Now().Add(3 * time.Second))
	rest, _ := io.ReadAll(conn)
	return strings.HasSuffix(strings.TrimSpace(string(rest)), "]}]}")
}

// expectOnePrediction stops a server whose kernel has an answer, repeats the ID at the first dispatcher, and then reads the answer.
func (c cluster) expectOnePrediction(addr string, deadline time.Duration, stop func()) {
	first, id := c.leaveInTheKernel(addr, deadline)
	time.Sleep(500 * time.Millisecond)
	stop()
	time.Sleep(9 * time.Second)
	repeat := calm.Begin()
	again := c.infer(namedQuery(id, deadline, 1))
	// Any other refusal would be a second response.
	isJudged := again != http.StatusServiceUnavailable || !repeat.Excuses(c)
	if arrivesWhole(first) && isJudged && again != http.StatusConflict {
		c.Errorf("the first attempt got its prediction, and the repeat got %d", again)
	}
}
