package netloop_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

var (
	peerCores    = flag.String("relay.peer-cores", "", "the cores of BenchmarkRelay's callers and machines, for taskset")
	relayCallers = flag.Int("relay.callers", 8, "BenchmarkRelay's callers, each with one connection")
	relayWorkers = flag.Int("relay.machines", 16, "BenchmarkRelay's machines, likewise")
	relayOpen    = flag.Int("relay.open", 16, "the queries that each caller keeps open")
)

const (
	relayPeerEnv = "NETLOOP_BENCH_RELAY_PEER"
	replyBytes   = 1000
	// matching stands for a dispatcher's own work on each query.
	matching = 4 * time.Microsecond
)

// BenchmarkRelay passes queries of uneven sizes from caller processes to machine processes, which check every byte. It is a
// dispatcher without a policy, and shows what the transport alone makes of its cores:
//
//	LARKSPUR_POISON=0 taskset -c 0-3 go test ./internal/base/netloop -run - -bench Relay -relay.peer-cores 4-15
func BenchmarkRelay(b *testing.B) {
	dir := b.TempDir()
	if err := auth.Generate(dir); err != nil {
		b.Fatal(err)
	}
	for _, encrypted := range []bool{false, true} {
		for _, kB := range []int{2, 32, 126, 293} {
			b.Run(fmt.Sprintf("tls=%v/kB=%d", encrypted, kB), func(b *testing.B) { relayQueries(b, dir, encrypted, kB*1000) })
		}
	}
}

func loadedLoop(dir string, role node.Role, opts netloop.Options) *netloop.Loop {
	creds, err := auth.Load(dir, role)
	if err != nil {
		log.Fatal(err)
	}
	opts.Self, opts.Credentials = node.Peer{Role: role, Name: fmt.Sprint(os.Getpid())}, creds
	l, err := netloop.New(opts)
	if err != nil {
		log.Fatal(err)
	}
	return l
}

func relayQueries(b *testing.B, dir string, encrypted bool, size int) {
	l := loadedLoop(dir, node.Dispatcher, netloop.Options{AlwaysTLS: encrypted, Pace: netloop.BusyPace})
	var callers, machines []node.Conn
	relayed := make(chan struct{}, 1)
	answered, wanted := 0, -1
	addr, err := l.Listen("127.0.0.1:0", func(c node.Conn) node.Handler {
		if c.Peer().Role == node.Worker {
			machines = append(machines, c)
			return frames(func(c node.Conn, caller byte, body []byte) {
				forward(c, callers[caller-1], 1, body)
				answered++
				if answered == wanted {
					relayed <- struct{}{}
				}
			})
		}
		callers = append(callers, c)
		caller := byte(len(callers))
		return frames(func(c node.Conn, _ byte, body []byte) {
			for began := l.Now(); l.Now()-began < matching; {
			}
			forward(c, machines[l.Rand().IntN(len(machines))], caller, body)
		})
	})
	if err != nil {
		b.Fatal(err)
	}
	go func() { _ = l.Run(context.Background()) }()
	defer l.Stop()
	relay := testLoop{Loop: l}
	join := func(role node.Role, count int, joined *[]node.Conn) {
		for range count {
			startRelayPeer(b, fmt.Sprint(role, " ", addr, " ", dir, " ", size, " ", *relayOpen))
		}
		for have := 0; have < count; time.Sleep(10 * time.Millisecond) {
			relay.do(func() { have = len(*joined) })
		}
	}
	join(node.Worker, *relayWorkers, &machines)
	join(node.Host, *relayCallers, &callers)
	time.Sleep(300 * time.Millisecond) // for the sockets' buffers to grow

	const queriesPerOp = 1000
	var first, last int
	relay.do(func() { first = answered })
	before := usage(syscall.RUSAGE_SELF)
	for b.Loop() {
		relay.do(func() { wanted = answered + queriesPerOp })
		next(b, relayed)
	}
	after := usage(syscall.RUSAGE_SELF)
	relay.do(func() { last = answered })
	queries := float64(last - first)
	cpu := float64(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
	b.ReportMetric(queries*float64(size)/float64(b.Elapsed()), "GB/s")
	b.ReportMetric(cpu/1e3/queries, "µs/query")
	b.ReportMetric(cpu/float64(b.Elapsed()), "cores")
}

func startRelayPeer(b *testing.B, settings string) {
	child := exec.CommandContext(b.Context(), "taskset", "-c", cmp.Or(*peerCores, fmt.Sprint("0-", runtime.NumCPU()-1)), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), "GOMAXPROCS=1", relayPeerEnv+"="+settings), os.Stderr
	if err := child.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { _ = child.Wait() })
}

// beRelayPeer is the main function of BenchmarkRelay's child processes.
func beRelayPeer(settings string) {
	var role node.Role
	var addr, dir string
	var size, open int
	if _, err := fmt.Sscan(settings, &role, &addr, &dir, &size, &open); err != nil {
		log.Fatal(err)
	}
	l := loadedLoop(dir, role, netloop.Options{})
	answer := func(c node.Conn, caller byte, body []byte) {
		if _, intact := readNoise(body); !intact {
			log.Fatal("a query was damaged")
		}
		sendNoise(c, caller, 0, replyBytes)
	}
	ask := func(c node.Conn, _ byte, _ []byte) { sendNoise(c, 1, rand.N(size), size/2+rand.N(size)) }
	if role == node.Worker {
		l.Dial(addr, node.Dispatcher, frames(answer))
	} else {
		c := l.Dial(addr, node.Dispatcher, frames(ask))
		for range open {
			ask(c, 0, nil)
		}
	}
	_ = l.Run(context.Background())
}
