package gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// padder is a backend that answers every query with that many bytes of scores.
type padder struct {
	bytes, started atomic.Int64
	pause          atomic.Int64 // of the loop, before it does
	age            atomic.Int64 // of the latest, by when it was sent
	loop           node.Env
}

// padderModel answers typed contents in kind, so that a test gets either encoding by its request.
var padderModel = wire.Model{
	Name: "two-tower", Version: "1", Scores: wire.FP32, Signature: (&tensor.Signature{Ranker: true, Habits: tensor.Habits{TypedAnswers: true}}).Encode(),
}

func (p *padder) Start(j *gateway.Job) {
	time.Sleep(time.Duration(p.pause.Load()))
	p.age.Store(int64(p.loop.Now() - j.Query.Sent))
	j.Sent()
	j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: padderModel, Body: make([]byte, p.bytes.Load())}, Dispatcher: "d"})
	p.started.Add(1)
}

func (*padder) State() gateway.State {
	return gateway.State{Accepting: true, Ready: true, Deadline: time.Minute, Models: map[string][]wire.Model{"d": {padderModel}}}
}

func (*padder) Close() {}

func beforeAPadder(t testing.TB, bytes int64) (*padder, tiny.Dispatcher) {
	p := new(padder)
	p.bytes.Store(bytes)
	return p, before(t, func(loop node.Env) gateway.Backend { p.loop = loop; return p })
}

// before starts a gateway in front of a backend.
func before(t testing.TB, backend func(node.Env) gateway.Backend) tiny.Dispatcher {
	var d tiny.Dispatcher
	d.Node = tiny.StartNode(t, node.Dispatcher, func(loop node.Env) {
		d.Gateway = orPanic(gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", GRPC: "127.0.0.1:0", Process: tiny.ProcessOf(loop)}))
		d.Gateway.ServeBackend(loop, backend(loop), gateway.Hooks{})
	})
	t.Cleanup(d.Gateway.Close)
	d.HTTP, d.GRPC = d.Gateway.Addrs()
	tiny.Eventually(t, "it is ready", d.Gateway.Ready)
	return d
}

func dial(t *testing.T, addr string) tcpConn {
	c, err := bubble.Dial(t.Context(), t, addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	_ = c.SetDeadline(time.Now().Add(patience))
	return c.(tcpConn)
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
	const limit = 64 << 20
	for name, ask := range map[string]func(*testing.T, tiny.Dispatcher) (scores int){
		"JSON": func(t *testing.T, d tiny.Dispatcher) int {
			_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, body("", 0))
			if !json.Valid([]byte(text)) {
				t.Errorf("%.200s", text)
			}
			return strings.Count(text, "0,") + 1
		},
		"binary": func(t *testing.T, d tiny.Dispatcher) int {
			_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, binaryBody)
			head := strings.TrimRight(text, "\x00")
			if !json.Valid([]byte(head)) {
				t.Errorf("%.200s", text)
			}
			return (len(text) - len(head)) / 4
		},
		"gRPC": func(t *testing.T, d tiny.Dispatcher) int {
			r, err := dialGRPC(t, d, insecure.NewCredentials()).ModelInfer(t.Context(), message(""), grpc.MaxCallRecvMsgSize(limit))
			if err != nil {
				t.Fatal(err)
			}
			return len(r.GetOutputs()[0].GetContents().GetFp32Contents())
		},
		"stream": func(t *testing.T, d tiny.Dispatcher) int {
			stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context(), grpc.MaxCallRecvMsgSize(limit))
			_, _ = stream.Send(message("")), stream.CloseSend()
			r, err := stream.Recv()
			if err != nil || r.GetErrorMessage() != "" {
				t.Fatal(r.GetErrorMessage(), err)
			}
			return len(r.GetInferResponse().GetOutputs()[0].GetContents().GetFp32Contents())
		},
	} {
		for _, scores := range []int{100_000, 5_000_000} { // as JSON, the second is encoded twice
			t.Run(fmt.Sprint(name, " ", scores), func(t *testing.T) {
				_, d := beforeAPadder(t, int64(4*scores))
				if got := ask(t, d); got != scores {
					t.Errorf("got %d scores", got)
				}
				awaitIdle(t, d.Gateway)
			})
		}
	}
}

var binaryBody = strings.Replace(body("", 0), `"timeout"`, `"binary_data_output":true,"timeout"`, 1)

func TestUnreadAnswersTakeBoundedMemoryAndLeaveRoomForSmallOnes(t *testing.T) {
	const size, clients = 8 << 20, 60
	p, d := beforeAPadder(t, size)
	// ask returns the status, and reads no more. It asks again after a pause, which the race detector can cause.
	ask := func() (code int) {
		tiny.Eventually(t, "it has no pause to get over", func() bool {
			conn, start := dial(t, d.HTTP), make([]byte, 512)
			_, _ = io.WriteString(conn, post(binaryBody))
			n, _ := conn.Read(start)
			_, _ = fmt.Sscanf(string(start[:n]), "HTTP/1.1 %d", &code)
			return !bytes.Contains(start, []byte("pause"))
		})
		return code
	}
	before := liveBytes()
	for range clients {
		ask()
	}
	p.bytes.Store(12)
	if ask() != http.StatusOK {
		t.Error("there is no room for a small answer")
	}
	if grown := liveBytes() - before; grown > gateway.MaxHeldBytes*5/4 { // with the loops' own buffers
		t.Errorf("unread answers take %d MiB", grown>>20)
	}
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
	inVirtualTime(t, func(t *testing.T) {
		p, d := beforeAPadder(t, 12)
		p.pause.Store(int64(300 * time.Millisecond))
		expect(t, d, inferPath, body("", 100*time.Millisecond), 504, "held up")
	})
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
	conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithStaticStreamWindowSize(4<<20),
		grpc.WithStaticConnWindowSize(1<<30), grpc.WithContextDialer(func(ctx context.Context, addr string) (net.Conn, error) {
			c, err := bubble.Dial(ctx, t, addr)
			if err != nil {
				return nil, err
			}
			return slowLink{c}, c.(tcpConn).SetReadBuffer(128 << 10)
		}))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	service, ends := pb.NewGRPCInferenceServiceClient(conn), make(chan error, calls)
	for range calls {
		go func() {
			// A padder holds no IDs, so a query with one would be refused if this burst kept its answer waiting for 0.4 s.
			_, err := service.ModelInfer(t.Context(), message(""))
			ends <- err
		}()
	}
	return service, ends
}

func TestASlowLinkIsNotTakenForASilentOne(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
}

func TestAStopWaitsForASlowReader(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const calls = 100 // which take longer to read than a stop waits for its warning to be heeded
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
	})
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

func TestACallerThatReadsItsAnswerLateIsServedAgain(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		_, d := beforeAPadder(t, 2<<20)
		conn := dial(t, d.HTTP)
		for i, late := range []time.Duration{3 * time.Second, 0} {
			_, _ = io.WriteString(conn, post(body(fmt.Sprint(i), 0)))
			time.Sleep(late)
			if code, text := readAnswer(t, conn); code != http.StatusOK {
				t.Fatalf("got %d %s", code, text)
			}
		}
	})
}

func TestEveryBackendIsToldOfTheSilenceBeforeARequest(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const silence = heldFor
		p, d := beforeAPadder(t, 12)
		conn := dial(t, d.HTTP)
		time.Sleep(silence)
		_, _ = io.WriteString(conn, post(body("a", 0)))
		readAnswer(t, conn)
		if time.Duration(p.age.Load()) < silence*9/10 {
			t.Errorf("it was sent %v before", time.Duration(p.age.Load()))
		}
	})
}

func rawMessage() *pb.ModelInferRequest {
	request := &pb.ModelInferRequest{ModelName: "ranker", RawInputContents: [][]byte{make([]byte, 8), make([]byte, 8)}}
	for _, name := range []string{"shopper", "products"} {
		request.Inputs = append(request.Inputs, &pb.ModelInferRequest_InferInputTensor{Name: name, Datatype: "UINT64", Shape: []int64{1}})
	}
	return request
}

// counter answers each query with scores that count up from its shopper.
type counter struct{ padder }

func counted(from uint64, size int) (scores []byte) {
	for i := range uint64(size / 8) {
		scores = binary.LittleEndian.AppendUint64(scores, from<<32+i)
	}
	return scores
}

func (*counter) Start(j *gateway.Job) {
	shopper := j.Query.Rows.Shopper
	j.Sent()
	j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: padderModel, Body: counted(shopper, int(shopper))}, Dispatcher: "d"})
}

// They leave from pooled buffers, which tests poison once they are released, and wait for the client's small window meanwhile.
func TestRawAnswersThatLeaveByReferenceKeepTheirBytes(t *testing.T) {
	d := before(t, func(node.Env) gateway.Backend { return new(counter) })
	service := dialGRPC(t, d, insecure.NewCredentials())
	var all sync.WaitGroup
	for seed := range uint64(8) {
		all.Go(func() {
			r := rand.New(rand.NewPCG(seed, 1))
			stream, _ := service.ModelStreamInfer(t.Context())
			for range 20 {
				size, request := 8+8*r.IntN(1<<r.IntN(19)), rawMessage()
				binary.LittleEndian.PutUint64(request.RawInputContents[0], uint64(size))
				abandoned, cancel := context.WithTimeout(t.Context(), time.Duration(r.IntN(3000))*time.Microsecond)
				_, _ = service.ModelInfer(abandoned, request)
				cancel()
				_ = stream.Send(request)
				unary, _ := service.ModelInfer(t.Context(), request)
				streamed, _ := stream.Recv()
				for _, got := range [][][]byte{unary.GetRawOutputContents(), streamed.GetInferResponse().GetRawOutputContents()} {
					if len(got) != 1 || !bytes.Equal(got[0], counted(uint64(size), size)) {
						t.Errorf("seed %d: an answer of %d bytes is missing, or has changed", seed, size)
					}
				}
			}
			_ = stream.CloseSend()
		})
	}
	all.Wait()
	awaitIdle(t, d.Gateway)
}
