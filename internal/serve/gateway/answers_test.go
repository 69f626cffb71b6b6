package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
	"larkspur/lab/tiny"
)

// padder is a backend that answers every query with that many bytes of scores.
type padder struct {
	bytes, started atomic.Int64
	pause          atomic.Int64 // of the loop, before it does
}

var padderModel = wire.Model{Name: "two-tower", Version: "1", Scores: wire.FP32}

func (p *padder) Start(j *gateway.Job) {
	time.Sleep(time.Duration(p.pause.Load()))
	j.Sent()
	j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: padderModel, Body: make([]byte, p.bytes.Load())}, Dispatcher: "d"})
	p.started.Add(1)
}

func (*padder) State() gateway.State {
	return gateway.State{Accepting: true, Ready: true, Deadline: time.Minute, Models: map[string][]wire.Model{"d": {padderModel}}}
}

func (*padder) Close() {}

func beforeAPadder(t *testing.T, bytes int64) (*padder, tiny.Dispatcher) {
	g, err := gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	loop, err := netloop.New(netloop.Options{})
	if err != nil {
		t.Fatal(err)
	}
	p, d := new(padder), tiny.Dispatcher{Node: tiny.Node{Loop: loop}, Gateway: g}
	p.bytes.Store(bytes)
	g.ServeBackend(loop, p, gateway.Hooks{})
	go func() { _ = loop.Run(context.Background()) }()
	t.Cleanup(d.Kill)
	t.Cleanup(g.Close)
	d.HTTP, d.GRPC = g.Addrs()
	tiny.Eventually(t, "it is ready", g.Ready)
	return p, d
}

func dial(t *testing.T, addr string) *net.TCPConn {
	c, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	_ = c.SetDeadline(time.Now().Add(time.Minute))
	return c.(*net.TCPConn)
}

func post(body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: a\r\nContent-Length: %d\r\n\r\n%s", inferPath, len(body), body)
}

func readAnswer(t *testing.T, conn io.Reader) (int, string) {
	t.Helper()
	r, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer r.Body.Close()
	text, err := io.ReadAll(r.Body)
	if err != nil {
		t.Fatal(err)
	}
	return r.StatusCode, string(text)
}

func TestLargeAnswersComeWholeByEveryProtocol(t *testing.T) {
	for _, scores := range []int{100_000, 5_000_000} { // as JSON, the second is encoded twice
		_, d := beforeAPadder(t, int64(4*scores))
		url := "http://" + d.HTTP + inferPath
		if _, text := fetch(t, http.DefaultClient, url, body("", 0)); !json.Valid([]byte(text)) || strings.Count(text, "0,")+1 != scores {
			t.Errorf("JSON: %d bytes: %.200s", len(text), text)
		}
		_, text := fetch(t, http.DefaultClient, url, strings.Replace(body("", 0), `"timeout"`, `"binary_data_output":true,"timeout"`, 1))
		if head := strings.TrimRight(text, "\x00"); !json.Valid([]byte(head)) || len(text)-len(head) != 4*scores {
			t.Errorf("binary: %d bytes: %.200s", len(text), text)
		}
		service, limit := dialGRPC(t, d, insecure.NewCredentials()), grpc.MaxCallRecvMsgSize(64<<20)
		if r, err := service.ModelInfer(t.Context(), message(""), limit); err != nil || len(r.GetOutputs()[0].GetContents().GetFp32Contents()) != scores {
			t.Errorf("gRPC: %v", err)
		}
		stream, _ := service.ModelStreamInfer(t.Context(), limit)
		_, _, _ = stream.Send(message("a")), stream.Send(message("b")), stream.CloseSend()
		for range 2 {
			if r, err := stream.Recv(); err != nil || len(r.GetInferResponse().GetOutputs()[0].GetContents().GetFp32Contents()) != scores {
				t.Errorf("stream: %v", err)
			}
		}
		awaitIdle(t, d.Gateway)
	}
}

func TestUnreadAnswersTakeBoundedMemoryAndLeaveRoomForSmallOnes(t *testing.T) {
	const size, clients = 16 << 20, 24
	p, d := beforeAPadder(t, size)
	before := liveBytes()
	for i := range int64(clients) {
		conn := dial(t, d.HTTP)
		_, _ = io.WriteString(conn, post(strings.Replace(body("", 0), `"timeout"`, `"binary_data_output":true,"timeout"`, 1)))
		if _, err := conn.Read(make([]byte, 1)); err != nil {
			t.Fatal(i, err)
		}
	}
	if grown := liveBytes() - before; grown > gateway.MaxHeldBytes {
		t.Errorf("unread answers take %d MiB", grown>>20)
	}
	p.bytes.Store(12)
	expect(t, d, inferPath, body("", 0), 200, "[0,0,0]")
}

func TestALargeJSONAnswerIsNeverHeldWhole(t *testing.T) {
	const size = 16 << 20
	_, d := beforeAPadder(t, size)
	before, conn := liveBytes(), dial(t, d.HTTP)
	_, _ = io.WriteString(conn, post(body("", 0)))
	if _, err := conn.Read(make([]byte, 1)); err != nil {
		t.Fatal(err)
	}
	if _, held := d.Gateway.Load(); held < size || liveBytes()-before > held+4<<20 {
		t.Errorf("it counts for %d MiB, and takes %d", held>>20, (liveBytes()-before)>>20)
	}
}

func TestAPredictionThatWaitedOutAPauseIsNotSent(t *testing.T) {
	p, d := beforeAPadder(t, 12)
	p.pause.Store(int64(300 * time.Millisecond))
	expect(t, d, inferPath, body("", 100*time.Millisecond), 504, "held up")
}

// slowLink reads about 2 MB a second.
type slowLink struct{ net.Conn }

func (l slowLink) Read(b []byte) (int, error) {
	n, err := l.Conn.Read(b[:min(len(b), 16<<10)])
	time.Sleep(time.Duration(n) * time.Microsecond / 2)
	return n, err
}

// askSlowly makes that many calls at once over a slow link, and returns their ends.
func askSlowly(t *testing.T, d tiny.Dispatcher, calls int) (pb.GRPCInferenceServiceClient, chan error) {
	conn, err := grpc.NewClient(d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(4<<20),
		grpc.WithStaticConnWindowSize(1<<30), grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := new(net.Dialer).DialContext(ctx, "tcp", addr)
			if err != nil {
				return nil, err
			}
			return slowLink{c}, c.(*net.TCPConn).SetReadBuffer(128 << 10)
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	service, ends := pb.NewGRPCInferenceServiceClient(conn), make(chan error, calls)
	for i := range calls {
		go func() {
			_, err := service.ModelInfer(t.Context(), message(fmt.Sprint(i)))
			ends <- err
		}()
	}
	return service, ends
}

func TestASlowLinkIsNotTakenForASilentOne(t *testing.T) {
	t.Parallel()
	const calls = 150
	p, d := beforeAPadder(t, 80_000)
	service, ends := askSlowly(t, d, calls)
	tiny.Eventually(t, "all are scored", func() bool { return p.started.Load() == calls })
	time.Sleep(2500 * time.Millisecond)
	if _, err := service.ModelInfer(t.Context(), message("later")); err != nil {
		t.Error(err)
	}
	for range calls {
		if err := <-ends; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAStopWaitsForASlowReader(t *testing.T) {
	t.Parallel()
	const calls = 50
	p, d := beforeAPadder(t, 80_000)
	service, ends := askSlowly(t, d, calls)
	go func() { // the client writes while it reads
		for ; t.Context().Err() == nil; time.Sleep(100 * time.Millisecond) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			_, _ = service.ServerLive(ctx, &pb.ServerLiveRequest{})
			cancel()
		}
	}()
	tiny.Eventually(t, "all are scored", func() bool { return p.started.Load() == calls })
	stopped, handedOver := make(chan struct{}), make(chan int64, 1)
	d.Post(func() {
		d.Gateway.StopWith(func(done func()) {
			handedOver <- int64(len(ends))
			done()
		}, func() { close(stopped) })
	})
	if <-handedOver == calls {
		t.Error("the dispatcher began to stop only after the last answer")
	}
	<-stopped
	for range calls {
		if err := <-ends; err != nil {
			t.Fatal(err)
		}
	}
}

func TestAConnectionIsInUseUntilItsAnswerHasLeft(t *testing.T) {
	_, d := beforeAPadder(t, 30<<20)
	conn := dial(t, d.HTTP)
	_, _ = io.WriteString(conn, post(body("", 0)))
	first := make([]byte, 1)
	if _, err := conn.Read(first); err != nil || d.Gateway.HasIdleConnection() {
		t.Errorf("it may be replaced while its answer leaves; %v", err)
	}
	readAnswer(t, io.MultiReader(bytes.NewReader(first), conn))
	tiny.Eventually(t, "it is idle", d.Gateway.HasIdleConnection)
}
