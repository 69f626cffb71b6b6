package gateway_test

import (
	"cmp"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// partition relays connections to an address from a virtual host of its own, and holds their bytes and closes up while it is locked.
type partition struct {
	delay time.Duration // of each byte, each way
	from  netip.Addr    // the host's, if not the usual one
	host  *bubble.Host
	// healed is nil unless it is locked. Waiting for a mutex would stop a bubble's clock.
	healed atomic.Pointer[chan struct{}]
}

func (p *partition) Lock()   { p.healed.Store(new(make(chan struct{}))) }
func (p *partition) Unlock() { close(*p.healed.Swap(nil)) }

func (p *partition) await() {
	if healed := p.healed.Load(); healed != nil {
		<-*healed
	}
}

type heldWriter struct {
	io.Writer
	*partition
}

func (w heldWriter) Write(b []byte) (int, error) {
	w.await()
	return w.Writer.Write(b)
}

// delayed gives each read of r a delay after it came. None waits behind an earlier one's delay, as on a long link.
func delayed(r io.Reader, delay time.Duration) io.Reader {
	if delay == 0 {
		return r
	}
	link := &longLink{reads: make(chan timedRead, 1024)}
	go func() {
		defer close(link.reads)
		for {
			b := make([]byte, 32<<10)
			n, err := r.Read(b)
			link.reads <- timedRead{b[:n], time.Now().Add(delay)}
			if err != nil {
				return
			}
		}
	}()
	return link
}

type timedRead struct {
	data []byte
	due  time.Time
}

type longLink struct {
	reads chan timedRead
	left  []byte
}

func (l *longLink) Read(b []byte) (int, error) {
	if len(l.left) == 0 {
		next, isOpen := <-l.reads
		if !isOpen {
			return 0, io.EOF
		}
		time.Sleep(time.Until(next.due))
		l.left = next.data
	}
	n := copy(b, l.left)
	l.left = l.left[n:]
	return n, nil
}

func (p *partition) before(t *testing.T, addr string) string {
	t.Helper()
	if p.host == nil {
		p.host = bubble.Of(t).NewHost(cmp.Or(p.from, bubble.Loopback))
	}
	l := orPanic(p.host.Listen())
	t.Cleanup(func() { _ = l.Close() })
	relay := func(to, from net.Conn) {
		_, _ = io.Copy(heldWriter{to, p}, delayed(from, p.delay))
		p.await()
		_ = to.Close()
	}
	go func() {
		for near, err := l.Accept(); err == nil; near, err = l.Accept() {
			if far, err := p.host.Dial(t.Context(), addr, 0); err == nil {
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
	rejoin := p.host.Cut(node.Dispatcher)
	return func() {
		rejoin()
		p.Unlock()
	}
}

// grpcClients each open a connection.
var grpcClients = map[string]func(*testing.T, tiny.Dispatcher) asker{
	"gRPC": func(t *testing.T, d tiny.Dispatcher) asker {
		conn := orPanic(bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))) // it sends nothing again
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
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{BatchTime: 2 * time.Second}).Dispatchers[0]
		c := &http.Client{Transport: &http.Transport{}}
		for _, id := range []string{"a", "b"} {
			if code, text := fetch(t, c, "http://"+d.HTTP+inferPath, body(id, 20*time.Second)); code != http.StatusOK {
				t.Errorf("%s: got %d %s", id, code, text)
			}
		}
	})
}

func TestGeneratedIDsNeedNoRegistrarAndCannotBeSentBack(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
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
	})
}
