package gateway_test

import (
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

// partition relays connections to an address, and holds their bytes and closes up while it is locked.
type partition struct {
	sync.RWMutex
	delay time.Duration               // of each write
	from  net.Addr                    // of its connections to the address, if set
	far   atomic.Pointer[net.TCPConn] // its latest connection to the address
}

type heldWriter struct {
	io.Writer
	*partition
}

func (w heldWriter) Write(b []byte) (int, error) {
	time.Sleep(w.delay)
	w.RLock()
	defer w.RUnlock()
	return w.Writer.Write(b)
}

func (p *partition) before(t *testing.T, addr string) string {
	t.Helper()
	l, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = l.Close() })
	relay := func(to, from net.Conn) {
		_, _ = io.Copy(heldWriter{to, p}, from)
		p.RLock()
		defer p.RUnlock()
		_ = to.Close()
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := (&net.Dialer{LocalAddr: p.from}).DialContext(t.Context(), "tcp", addr); err == nil {
				p.far.Store(far.(*net.TCPConn))
				go relay(near, far)
				go relay(far, near)
			}
		}
	}()
	return l.Addr().String()
}

// losePackets is a cut in which the server's packets aren't acknowledged either.
func (p *partition) losePackets() (heal func()) {
	p.Lock()
	socket, _ := p.far.Load().SyscallConn()
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	_ = socket.Control(func(fd uintptr) {
		_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return func() {
		_ = socket.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
		p.Unlock()
	}
}

// grpcClients each open a connection.
var grpcClients = map[string]func(*testing.T, tiny.Dispatcher) asker{
	"gRPC": func(t *testing.T, d tiny.Dispatcher) asker {
		conn := orPanic(grpc.NewClient(d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))) // it sends nothing again
		t.Cleanup(func() { _ = conn.Close() })
		service := pb.NewGRPCInferenceServiceClient(conn)
		return func(id string) reply {
			_, err := service.ModelInfer(t.Context(), message(id))
			return replyByCode(status.Code(err))
		}
	},
	"stream": func(t *testing.T, d tiny.Dispatcher) asker {
		stream, err := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return func(id string) reply {
			_ = stream.Send(message(id))
			r, err := stream.Recv()
			if err != nil {
				return replyByCode(status.Code(err))
			}
			return replyByText(r.GetErrorMessage())
		}
	},
}

func TestTheRequestAfterASlowAnswerIsServed(t *testing.T) {
	t.Parallel()
	d := start(t, tiny.Options{BatchTime: 2 * time.Second}).Dispatchers[0]
	c := &http.Client{Transport: &http.Transport{}}
	for _, id := range []string{"a", "b"} {
		if code, text := fetch(t, c, "http://"+d.HTTP+inferPath, body(id, 20*time.Second)); code != http.StatusOK {
			t.Errorf("%s: got %d %s", id, code, text)
		}
	}
}

func TestGeneratedIDsNeedNoRegistrarAndCannotBeSentBack(t *testing.T) {
	c := start(t, tiny.Options{})
	d := c.Dispatchers[0]
	for _, r := range c.Registrars {
		r.Kill()
	}
	expect(t, d, inferPath, body("a", 0), 503, "unavailable")
	code, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, body("", 0))
	var answer struct {
		ID string `json:"id"`
	}
	if err := json.Unmarshal([]byte(text), &answer); err != nil || code != http.StatusOK || answer.ID == "" {
		t.Fatalf("got %d %s", code, text)
	}
	expect(t, c.Dispatchers[1], inferPath, body(answer.ID, 0), 409, "generated")
}
