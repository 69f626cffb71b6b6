package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func trickle(w io.Writer, text string, over time.Duration) {
	const pieces = 40
	began := time.Now()
	for i := range pieces {
		_, _ = io.WriteString(w, text[len(text)*i/pieces:len(text)*(i+1)/pieces])
		time.Sleep(time.Duration(i+1)*over/pieces - time.Since(began))
	}
}

func TestASlowBodyIsAnsweredUnlessItsIDHasBeen(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for name, repeated := range map[string]bool{"new": false, "repeated": true} {
		cases[name] = func(t *testing.T) {
			c := start(t, tiny.Options{Deadline: 4 * time.Second}) // the body takes over two
			if repeated {
				expect(t, c.Dispatchers[1], inferPath, body(name, 0), 200, scores)
			}
			conn := dial(t, c.Dispatchers[0].HTTP)
			trickle(conn, post(body(name, 0)+strings.Repeat(" ", 5000)), 8600*time.Millisecond)
			got, _ := readHTTP1(bufio.NewReader(conn))
			if (got == gotPrediction) == repeated {
				t.Errorf("got %s", got)
			}
		}
	}
	eachInVirtualTime(t, cases)
}

// Only a renewed hold lets the first attempt be answered after the ID window. Package dispatch has repeats that come past all memory.
func TestAnIDIsHeldWhileItsQueryIsOpen(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{BatchTime: 9500 * time.Millisecond})
		conn := dial(t, c.Dispatchers[0].HTTP)
		_, _ = io.WriteString(conn, post(body("a", time.Minute)))
		time.Sleep(8700 * time.Millisecond)
		expect(t, c.Dispatchers[1], inferPath, body("a", time.Minute), 409, "duplicate")
		if code, text := readAnswer(t, conn); code != http.StatusOK {
			t.Errorf("the first attempt got %d %s", code, text)
		}
	})
}

func TestQueriesThatReachAFullStreamDoNotWaitUnseen(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const queries = 2500
		p, d := beforeAPadder(t, 1000)
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithInitialWindowSize(64<<10))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		stream, _ := pb.NewGRPCInferenceServiceClient(conn).ModelStreamInfer(t.Context())
		for i := range queries {
			_ = stream.Send(message(fmt.Sprint(i)))
		}
		tiny.Eventually(t, "all are taken, though no answer is read", func() bool { return p.started.Load() == queries })
		for range queries {
			r, err := stream.Recv()
			if err != nil || r.GetErrorMessage() != "" {
				t.Fatalf("got %v, %v", r, err)
			}
		}
	})
}

func writeCall(framer *http2.Framer, stream uint32, id string) {
	writeMessage(framer, stream, message(id))
}

func writeMessage(framer *http2.Framer, stream uint32, request *pb.ModelInferRequest) {
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", pb.GRPCInferenceService_ModelInfer_FullMethodName}, {"content-type", "application/grpc"}} {
		_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
	_ = framer.WriteData(stream, true, framed(0, request))
}

// lazyClient reads its HTTP/2 connection only during a call, as libcurl does. It first reads what has come meanwhile.
// With no ID it only does that, as libcurl does when it uses another connection.
func lazyClient(conn net.Conn) (ask asker) {
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer, stream := http2.NewFramer(conn, bufio.NewReader(conn)), uint32(1) // or a short deadline could fall inside a frame
	_ = framer.WriteSettings()
	read := func(within time.Duration) reply {
		_ = conn.SetReadDeadline(time.Now().Add(within))
		return readReply(framer, 1000)
	}
	return func(id string) reply {
		read(50 * time.Millisecond)
		if id == "" {
			return gotNoResponse
		}
		writeCall(framer, stream, id)
		stream += 2
		return read(patience)
	}
}

func TestAClientThatReadsOnlyDuringItsCallsIsServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ask := lazyClient(dial(t, start(t, tiny.Options{}).Dispatchers[0].GRPC))
		for i, idle := range []time.Duration{0, time.Second, 2500 * time.Millisecond} {
			time.Sleep(idle)
			if ask(fmt.Sprint(i)) != gotPrediction {
				t.Errorf("no answer after %v", idle)
			}
		}
		for _, id := range []string{"", "", "", "last"} {
			time.Sleep(900 * time.Millisecond)
			if got := ask(id); id != "" && got != gotPrediction {
				t.Error("no answer after it had read between its calls")
			}
		}
	})
}

// Its host takes the pings, and its process answers them late.
func TestAClientThatIsBusyForAMomentIsServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p, d := new(partition), start(t, tiny.Options{}).Dispatchers[0]
		d.GRPC = p.before(t, d.GRPC)
		send := grpcClients["gRPC"](t, d)
		send("first")
		time.Sleep(time.Second)
		p.Lock()
		time.AfterFunc(900*time.Millisecond, p.Unlock)
		if send("second") != gotPrediction {
			t.Error("it was refused")
		}
	})
}

func TestGatewaysStayReadyWhileAllLackTheRegistrars(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		d := c.Dispatchers[0]
		for _, r := range c.Registrars {
			r.Kill()
		}
		accepting := make(chan bool)
		tiny.Eventually(t, "it has noticed", func() bool {
			d.Post(func() { accepting <- d.Gateway.Accepting() })
			return !<-accepting
		})
		tiny.Eventually(t, "it is ready", d.Gateway.Ready)
	})
}

// Its bytes come without a break, so only the late answers to pings show how long they have waited.
func TestARequestIsAsOldAsTheQueueOfACongestedConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const calls = 40
		backend, d := beforeAPadder(t, 4)
		conn, written := dial(t, d.GRPC), bytes.NewBufferString(http2.ClientPreface)
		framer := http2.NewFramer(written, conn)
		_ = framer.WriteSettings()
		for i := range uint32(calls) {
			writeCall(framer, 2*i+1, fmt.Sprint(i))
		}
		trickle(conn, written.String(), heldFor)
		tiny.Eventually(t, "all have come", func() bool { return backend.started.Load() == calls })
		backend.expectAge(t, heldFor*39/40)
	})
}

func TestAConnectionThatHasLongBeenIdleIsServed(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ask := reconnecting(t, start(t, tiny.Options{}).Dispatchers[0])
		for i, idle := range []time.Duration{0, 4500 * time.Millisecond, 3500 * time.Millisecond} {
			time.Sleep(idle)
			if got := ask(fmt.Sprint(i)); got != gotPrediction {
				t.Fatalf("after %v: got %s", idle, got)
			}
		}
	})
}

func TestAnIDIsHeldWhileItsAnswerWaitsForItsReader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		rudeClient(t, c.Dispatchers[0].GRPC)(pb.GRPCInferenceService_ModelInfer_FullMethodName, framed(0, message("a")), true)
		time.Sleep(8700 * time.Millisecond)
		expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
	})
}
