package gateway_test

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"larkspur/lab/tiny"
)

// partition relays connections to an address, and holds their bytes and closes up while it is locked.
type partition struct {
	sync.RWMutex
	delay time.Duration // of each write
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
			if far, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr); err == nil {
				go relay(near, far)
				go relay(far, near)
			}
		}
	}()
	return l.Addr().String()
}

// grpcClients each open a connection, and return what sends an ID on it and reports whether it got a response.
var grpcClients = map[string]func(*testing.T, tiny.Dispatcher) func(id string) bool{
	"gRPC": func(t *testing.T, d tiny.Dispatcher) func(string) bool {
		service := dialGRPC(t, d, insecure.NewCredentials())
		return func(id string) bool {
			_, err := service.ModelInfer(t.Context(), message(id))
			return status.Code(err) != codes.Unavailable && status.Code(err) != codes.AlreadyExists
		}
	},
	"stream": func(t *testing.T, d tiny.Dispatcher) func(string) bool {
		stream, err := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return func(id string) bool {
			_ = stream.Send(message(id))
			r, err := stream.Recv()
			return err == nil && r.GetErrorMessage() == ""
		}
	},
}

func TestAGRPCRequestThatWaitedOutAPartitionIsNotAccepted(t *testing.T) {
	t.Parallel()
	c := tiny.Start(t, tiny.Options{})
	var all sync.WaitGroup
	for name, dial := range grpcClients {
		p, d := new(partition), c.Dispatchers[0]
		d.GRPC = p.before(t, d.GRPC)
		send, direct := dial(t, d), dial(t, c.Dispatchers[1])
		all.Go(func() {
			if !send(name + " first") {
				t.Errorf("%s: no response before the partition", name)
			}
			// Silence alone, for as long as the partition will last, spoils nothing.
			time.Sleep(2200 * time.Millisecond)
			if !send(name + " idle") {
				t.Errorf("%s: no response after an idle time", name)
			}
			p.Lock()
			time.AfterFunc(2200*time.Millisecond, p.Unlock)
			if send(name + " held") {
				t.Errorf("%s: the request was accepted after the partition", name)
			}
			if !direct(name + " held") {
				t.Errorf("%s: its retry got no response", name)
			}
		})
	}
	all.Wait()
}

// A filter on the client's socket drops every packet for it. The gateway can't tell a request that TCP sends again after
// that from a new one, so here it is simply sent then.
func TestARESTRequestThatWaitedOutAPartitionIsNotAccepted(t *testing.T) {
	t.Parallel()
	d := tiny.Start(t, tiny.Options{}).Dispatchers[0]
	var sockets []syscall.RawConn
	c := &http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		if err == nil {
			raw, _ := conn.(*net.TCPConn).SyscallConn()
			sockets = append(sockets, raw)
		}
		return conn, err
	}}}
	post := func(id string, want, connections int) {
		t.Helper()
		if code, text := fetch(t, c, "http://"+d.HTTP+inferPath, body(id, 0)); code != want || len(sockets) != connections {
			t.Fatalf("%s: got %d %s on connection %d", id, code, text, len(sockets))
		}
	}
	control := func(set func(fd int) error) {
		t.Helper()
		var err error
		if closed := sockets[0].Control(func(fd uintptr) { err = set(int(fd)) }); closed != nil || err != nil {
			t.Fatal(closed, err)
		}
	}
	post("first", http.StatusOK, 1)
	time.Sleep(2200 * time.Millisecond)
	post("idle", http.StatusOK, 1)
	control(func(fd int) error {
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	time.Sleep(2500 * time.Millisecond)
	control(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	post("held", http.StatusServiceUnavailable, 1)
	post("held", http.StatusOK, 2)
}

func TestASlowAnswerDoesNotSpoilTheNextRequest(t *testing.T) {
	t.Parallel()
	d := tiny.Start(t, tiny.Options{BatchTime: 2 * time.Second}).Dispatchers[0]
	c := &http.Client{Transport: &http.Transport{}}
	for _, id := range []string{"a", "b"} {
		if code, text := fetch(t, c, "http://"+d.HTTP+inferPath, body(id, 20*time.Second)); code != http.StatusOK {
			t.Errorf("%s: got %d %s", id, code, text)
		}
	}
}

func TestGeneratedIDsNeedNoRegistrarAndCannotBeSentBack(t *testing.T) {
	c := tiny.Start(t, tiny.Options{})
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
