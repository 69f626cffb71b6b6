package gateway_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/calm"
	"larkspur/lab/long"
	"larkspur/lab/tiny"
)

func TestAProxyHoldsAnIDWhileItsAnswerWaitsForItsReader(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := start(t, tiny.Options{})
	rest, grpc := readyProxy(t, c)
	conn := askAndLeaveInTheKernel(t, rest, "b", 0)
	rudeClient(t, grpc)(pb.GRPCInferenceService_ModelInfer_FullMethodName, framed(0, message("a")), true)
	time.Sleep(time.Second)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
	time.Sleep(7700 * time.Millisecond)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
	if code, text := readAnswer(t, conn); code != http.StatusOK { // it would have been dropped, had its hold lapsed
		t.Errorf("got %d %.100s", code, text)
	}
}

func readyProxy(t *testing.T, c *tiny.Cluster) (rest, grpc string) {
	rest, grpc = c.AddProxy()
	tiny.Eventually(t, "the proxy is ready", func() bool {
		code, _ := fetch(t, http.DefaultClient, "http://"+rest+"/v2/health/ready", "")
		return code == 200
	})
	return rest, grpc
}

// askAndLeaveInTheKernel sends a query whose answer fits in the server's socket, and not in the caller's. As in a partition, the
// server has then written all of it, and the caller's host has yet to take it.
func askAndLeaveInTheKernel(t *testing.T, addr, id string, deadline time.Duration) net.Conn {
	dialer := net.Dialer{ControlContext: func(_ context.Context, _, _ string, c syscall.RawConn) error {
		return c.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 1) })
	}}
	conn, err := dialer.DialContext(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	const count = wire.MaxProducts / 10
	many := fmt.Sprintf(`{"name":"products","datatype":"UINT64","shape":[%d],"data":[%s1]}`, count, strings.Repeat("1,", count-1))
	_, _ = io.WriteString(conn, post(body(id, deadline, shopper, many)))
	return conn
}

func TestAnIDIsHeldUntilTheCallersHostHasItsAnswer(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := start(t, tiny.Options{})
	conn := askAndLeaveInTheKernel(t, c.Dispatchers[0].HTTP, "a", 0)
	time.Sleep(8700 * time.Millisecond)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
	if code, text := readAnswer(t, conn); code != http.StatusOK {
		t.Errorf("got %d %.100s", code, text)
	}
}

func TestAnAnswerWhoseHoldLapsesAsItWaitsIsDropped(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := start(t, tiny.Options{})
	rest, grpc := readyProxy(t, c)
	var inKernel []net.Conn
	var windowless []*http2.Framer
	for i, addrs := range [][2]string{{c.Dispatchers[0].HTTP, c.Dispatchers[0].GRPC}, {rest, grpc}} {
		conn := dial(t, addrs[1])
		_, _ = io.WriteString(conn, http2.ClientPreface)
		framer := http2.NewFramer(conn, conn)
		_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
		writeCall(framer, 1, fmt.Sprint("grpc", i))
		for begun := false; !begun; {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			_, begun = frame.(*http2.HeadersFrame)
		}
		small := askAndLeaveInTheKernel(t, addrs[0], fmt.Sprint("rest", i), 0)
		if _, err := small.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		inKernel, windowless = append(inKernel, small), append(windowless, framer)
	}
	for _, r := range c.Registrars {
		r.Kill()
	}
	time.Sleep(registrar.Window + 3*time.Second)
	for i, conn := range inKernel {
		if r, err := http.ReadResponse(bufio.NewReader(io.MultiReader(strings.NewReader("H"), conn)), nil); err == nil {
			if _, err := io.ReadAll(r.Body); err == nil && r.StatusCode == http.StatusOK {
				t.Errorf("server %d: REST's answer has arrived, with %s", i, r.Status)
			}
			_ = r.Body.Close()
		}
		_ = windowless[i].WriteWindowUpdate(1, 1<<20)
		for frame, err := windowless[i].ReadFrame(); err == nil && frame.Header().Type != http2.FrameRSTStream; frame, err = windowless[i].ReadFrame() {
			if frame.Header().Type == http2.FrameData {
				t.Errorf("server %d: gRPC's answer has arrived", i)
				break
			}
		}
	}
}

func TestAnIDIsHeldForACallerThatHasClosedItsHalf(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := start(t, tiny.Options{BatchTime: 100 * time.Millisecond})
	proxy, _ := readyProxy(t, c)
	// An answer may stand still for only 10 s, so no caller may wait for another's turn.
	var callers sync.WaitGroup
	for name, addr := range map[string]string{"gateway": c.Dispatchers[0].HTTP, "proxy": proxy} {
		for _, when := range []string{"before", "after"} { // its answer is written
			for _, deadline := range []time.Duration{20 * time.Second, 2 * time.Second} {
				call := func(t *testing.T) (held bool) {
					span, began := calm.Begin(), time.Now()
					id := fmt.Sprint(t.Name(), began)
					conn := askAndLeaveInTheKernel(t, addr, id, deadline)
					if when == "after" {
						_, _ = conn.Read(make([]byte, 1))
					}
					_ = conn.(*net.TCPConn).CloseWrite()
					time.Sleep(200 * time.Millisecond)
					if span.Disturbed() {
						return false
					}
					time.Sleep(9*time.Second - time.Since(began))
					expect(t, c.Dispatchers[1], inferPath, body(id, 0), 409, "duplicate")
					rest, err := io.ReadAll(conn)
					held = time.Since(began) < gateway.TransferTimeout
					if held && (err != nil || !strings.Contains(string(rest), "outputs")) {
						t.Errorf("its answer has been dropped: %v", err)
					}
					return held
				}
				callers.Go(func() {
					t.Run(fmt.Sprint(name, " ", when, " ", deadline), func(t *testing.T) { untilPremiseHolds(t, func() bool { return call(t) }) })
				})
			}
		}
	}
	callers.Wait()
}

// The registrars keep an ID for a limited time after its hold lapses, so a short waking must be enough to drop its answer.
func TestAnAnswerWhoseHoldLapsedInAPauseIsDroppedOnWaking(t *testing.T) {
	long.Test(t)
	t.Parallel()
	c := start(t, tiny.Options{})
	d := c.Dispatchers[0]
	conn := askAndLeaveInTheKernel(t, d.HTTP, "a", 0)
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	thaw := d.Gateway.FreezeFronts()
	for _, r := range c.Registrars {
		r.Kill()
	}
	time.Sleep(registrar.Window + 3*time.Second)
	thaw()
	time.Sleep(10 * time.Millisecond)
	defer d.Gateway.FreezeFronts()()
	_ = conn.SetReadDeadline(time.Now().Add(5 * time.Second))
	if _, err := io.ReadAll(conn); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the connection wasn't reset: %v", err)
	}
}
