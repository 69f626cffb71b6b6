package netloop_test

import (
	"bufio"
	"context"
	"io"
	"log"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// The traffic of one cell at peak: each worker process gets a call, works on it for a while, and replies.
const (
	workers   = 300
	callBytes = 3000
	workTime  = 20 * time.Millisecond
	designEnv = "NETLOOP_BENCH_DESIGN"
	addrEnv   = "NETLOOP_BENCH_ADDR"
)

// BenchmarkCall measures the CPU that one call costs a worker process and its sender, for this package and its rivals.
// Run it with -benchtime 100000x, so that starting the processes doesn't count for much.
func BenchmarkCall(b *testing.B) {
	for _, c := range []struct {
		name, worker string
		sender       func(b *testing.B, spawn func(addr string))
	}{
		{"goroutines", "goroutines", sendWithGoroutines},
		{"loop-blocking", "blocking", sendWithLoop(netloop.Options{})},
		{"loop", "parking", sendWithLoop(netloop.Options{})},
		{"loop-paced", "parking", sendWithLoop(netloop.Options{Pace: netloop.BusyPace})},
	} {
		b.Run(c.name, func(b *testing.B) {
			var children []*exec.Cmd
			sender, worker := usage(syscall.RUSAGE_SELF), usage(syscall.RUSAGE_CHILDREN)
			c.sender(b, func(addr string) {
				for range workers {
					child := exec.CommandContext(b.Context(), os.Args[0])
					child.Env = append(os.Environ(), "GOMAXPROCS=1", designEnv+"="+c.worker, addrEnv+"="+addr)
					if err := child.Start(); err != nil {
						b.Fatal(err)
					}
					children = append(children, child)
				}
			})
			reportUsage(b, "sender", sender, usage(syscall.RUSAGE_SELF))
			for _, child := range children {
				_ = child.Process.Kill()
				_ = child.Wait()
			}
			reportUsage(b, "worker", worker, usage(syscall.RUSAGE_CHILDREN))
		})
	}
}

func usage(who int) (u syscall.Rusage) {
	_ = syscall.Getrusage(who, &u)
	return u
}

func reportUsage(b *testing.B, who string, from, to syscall.Rusage) {
	cpu := to.Utime.Nano() + to.Stime.Nano() - from.Utime.Nano() - from.Stime.Nano()
	b.ReportMetric(float64(cpu)/1e3/float64(b.N), who+"-µs/call")
	b.ReportMetric(float64(to.Nvcsw-from.Nvcsw)/float64(b.N), who+"-wakes/call")
}

type handler struct {
	opened func(node.Conn)
	frame  func(node.Conn)
	closed func()
}

func (h *handler) Opened(c node.Conn)                  { h.opened(c) }
func (h *handler) Frame(c node.Conn, _ byte, _ []byte) { h.frame(c) }
func (h *handler) Closed(node.Conn, error)             { h.closed() }

func sendWithLoop(opts netloop.Options) func(*testing.B, func(string)) {
	return func(b *testing.B, spawn func(string)) {
		opts.Self.Role = node.Dispatcher
		l, err := netloop.New(opts)
		if err != nil {
			b.Fatal(err)
		}
		left := b.N
		call := func(c node.Conn) {
			left--
			if left == 0 {
				l.Stop()
			}
			c.Reserve(0, callBytes, 0)
		}
		addr, err := l.Listen("127.0.0.1:0", func(node.Conn) node.Handler { return &handler{call, call, l.Stop} })
		if err != nil {
			b.Fatal(err)
		}
		spawn(addr)
		if err := l.Run(b.Context()); err != nil || left > 0 {
			b.Fatalf("%d calls left: %v", left, err)
		}
		b.ReportMetric(float64(l.Stats().Syscalls)/float64(b.N), "sender-syscalls/call")
	}
}

// sendWithGoroutines has a reader for each connection, and one goroutine that decides and writes.
func sendWithGoroutines(b *testing.B, spawn func(string)) {
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	defer func() { _ = listener.Close() }()
	idle := make(chan net.Conn, workers)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go func() {
				defer func() { _ = socket.Close() }()
				reader, reply := bufio.NewReader(socket), make([]byte, callBytes)
				for err := error(nil); err == nil; _, err = io.ReadFull(reader, reply) {
					idle <- socket
				}
			}()
		}
	}()
	spawn(listener.Addr().String())
	call := make([]byte, callBytes)
	for range b.N {
		if _, err := (<-idle).Write(call); err != nil {
			b.Fatal(err)
		}
	}
}

// beWorker is the main function of the benchmark's child processes.
func beWorker(design, addr string) {
	work := func() time.Duration { return workTime/2 + rand.N(workTime) }
	if design == "goroutines" {
		socket, err := new(net.Dialer).DialContext(context.Background(), "tcp", addr)
		for call := make([]byte, callBytes); err == nil; {
			_, err = io.ReadFull(socket, call)
			if err == nil {
				time.Sleep(work())
				_, err = socket.Write(call)
			}
		}
		return
	}
	if design == "blocking" {
		runtime.GOMAXPROCS(2) // for New's choice alone
	}
	l, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Worker}})
	if err != nil {
		log.Fatal(err)
	}
	runtime.GOMAXPROCS(1)
	var c node.Conn
	reply := l.NewTimer(func() { c.Reserve(0, callBytes, 0) })
	c = l.Dial(addr, node.Dispatcher, &handler{func(node.Conn) {}, func(node.Conn) { reply.Set(l.Now() + work()) }, l.Stop})
	_ = l.Run(context.Background())
}
