package netloop_test

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// addresses resolves every name to the same ones.
type addresses []string

func (a addresses) LookupNetIP(context.Context, string, string) (ips []netip.Addr, _ error) {
	for _, ip := range a {
		ips = append(ips, netip.MustParseAddr(ip))
	}
	return ips, nil
}

// dropPackets makes a port on loopback ignore connections, as the address of a deleted pod does, by filling its backlog.
func dropPackets(t *testing.T, ip, port string) {
	number, _ := strconv.Atoi(port)
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM, 0)
	if err != nil || unix.Bind(fd, &unix.SockaddrInet4{Addr: netip.MustParseAddr(ip).As4(), Port: number}) != nil || unix.Listen(fd, 0) != nil {
		t.Fatal("can't listen on", ip, port)
	}
	t.Cleanup(func() { _ = unix.Close(fd) })
	filler, err := net.Dial("tcp", net.JoinHostPort(ip, port))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = filler.Close() })
}

func TestANameStandsForAllOfItsAddresses(t *testing.T) {
	first, second := newProbe(), newProbe()
	_, port, _ := net.SplitHostPort(start(t, node.Dispatcher, netloop.Options{}).listen(t, first))
	other := start(t, node.Dispatcher, netloop.Options{})
	other.do(func() {
		if _, err := other.Listen("127.0.0.2:"+port, func(node.Conn) node.Handler { return second }); err != nil {
			t.Error(err)
		}
	})
	dead := addresses{"127.0.0.3", "127.0.0.4", "127.0.0.5"}
	for _, ip := range dead {
		dropPackets(t, ip, port)
	}
	worker := start(t, node.Worker, netloop.Options{Resolver: append(dead, "127.0.0.1", "127.0.0.2")})
	for dials := 0; len(first.opened) == 0 || len(second.opened) == 0; dials++ {
		if dials == 40 {
			t.Fatalf("the two peers got %d and %d connections", len(first.opened), len(second.opened))
		}
		_, p := worker.dial("dispatchers:" + port)
		select {
		case <-p.opened:
		case err := <-p.closed:
			t.Fatal(err)
		}
	}
}

func TestARegistrarsNameMustStandForOneHost(t *testing.T) {
	l, p := start(t, node.Dispatcher, netloop.Options{Resolver: addresses{"192.0.2.1", "192.0.2.2"}}), newProbe()
	l.do(func() { l.Dial("registrars:99999", node.Registrar, p) }) // no such port exists, so nothing is sent in any case
	if err := next(t, p.closed); !strings.Contains(err.Error(), "list each registrar") {
		t.Error(err)
	}
}

// lines passes each write to the test's goroutine.
type lines chan string

func (l lines) Write(b []byte) (int, error) {
	l <- string(b)
	return len(b), nil
}

func TestANodeSaysOnceWhyItCannotConnect(t *testing.T) {
	addr := start(t, node.Registrar, netloop.Options{}).listen(t, newProbe())
	log := make(lines, 100)
	worker := start(t, node.Worker, netloop.Options{Log: slog.New(slog.NewTextHandler(log, nil))})
	fail := func() {
		_, p := worker.dial(addr)
		_ = next(t, p.closed)
	}
	fail()
	if len(log) > 0 {
		t.Fatal("one failure was logged:", <-log)
	}
	time.Sleep(3 * time.Second)
	fail()
	fail()
	if line := next(t, log); !strings.Contains(line, addr) || !strings.Contains(line, "a registrar, not a dispatcher") || len(log) > 0 {
		t.Errorf("it said %q, and %d more lines", line, len(log))
	}
}
