package gateway_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/tiny"
)

func TestAProxyHoldsAnIDWhileItsAnswerWaitsForItsReader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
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
	conn := dialNarrow(t, addr)
	const count = wire.MaxProducts / 10
	many := fmt.Sprintf(`{"name":"products","datatype":"UINT64","shape":[%d],"data":[%s1]}`, count, strings.Repeat("1,", count-1))
	_, _ = io.WriteString(conn, post(body(id, deadline, shopper, many)))
	return conn
}

func TestAnIDIsHeldUntilTheCallersHostHasItsAnswer(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		conn := askAndLeaveInTheKernel(t, c.Dispatchers[0].HTTP, "a", 0)
		time.Sleep(8700 * time.Millisecond)
		expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
		if code, text := readAnswer(t, conn); code != http.StatusOK {
			t.Errorf("got %d %.100s", code, text)
		}
	})
}

func TestAnAnswerWhoseHoldLapsesAsItWaitsIsDropped(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestAnIDIsHeldForACallerThatHasClosedItsHalf(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for _, server := range []string{"gateway", "proxy"} {
		for _, when := range []string{"before", "after"} { // its answer is written
			for _, deadline := range []time.Duration{20 * time.Second, 2 * time.Second} {
				cases[fmt.Sprint(server, " ", when, " ", deadline)] = func(t *testing.T) {
					c := start(t, tiny.Options{BatchTime: 100 * time.Millisecond})
					addr := c.Dispatchers[0].HTTP
					if server == "proxy" {
						addr, _ = readyProxy(t, c)
					}
					began := time.Now()
					conn := askAndLeaveInTheKernel(t, addr, "a", deadline)
					if when == "after" {
						_, _ = conn.Read(make([]byte, 1))
					}
					_ = conn.(tcpConn).CloseWrite()
					time.Sleep(9*time.Second - time.Since(began)) // an answer may stand still for only 10 s
					expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
					if rest, err := io.ReadAll(conn); err != nil || !strings.Contains(string(rest), "outputs") {
						t.Errorf("its answer has been dropped: %v", err)
					}
				}
			}
		}
	}
	eachInVirtualTime(t, cases)
}

// The registrars keep an ID for a limited time after its hold lapses, so a short waking must be enough to drop its answer.
func TestAnAnswerWhoseHoldLapsedInAPauseIsDroppedOnWaking(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
}
