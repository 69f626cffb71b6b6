package admin

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
	"larkspur/lab/cloud"
	"larkspur/lab/inject"
)

const testCatalog = `
name: test
types:
  - {name: box, usd_per_hour: 1, curve: [[1, 1], [100, 5]]}
`

// cluster is three controllers on real sockets and disks, the cloud, and a stand-in for a dispatcher and its cell.
type cluster struct {
	t           *testing.T
	credentials string
	initial     store.Settings
	cloud       string
	listen      string // for the operator API
	peers, dirs []string
	admins      []string
	faults      []*inject.Injector
	stops       []func()
	saveTimes   [3]atomic.Int64 // how long each disk takes to save, in nanoseconds

	mu       sync.Mutex
	machines map[string]config.Machine
	version  uint64
	draining []string
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// freeAddr picks a loopback IP of its own. On 127.0.0.1 another test's socket often took the port before it was used.
func freeAddr() string {
	l := must(net.Listen("tcp", fmt.Sprintf("127.%d.%d.2:0", 1+rand.IntN(250), rand.IntN(250))))
	defer func() { _ = l.Close() }()
	return l.Addr().String()
}

func firstSettings() store.Settings {
	class := catalog.Class{Name: "all", Share: 1, Deadline: 60 * time.Millisecond, Sizes: []catalog.Size{{Products: 100, Weight: 1}}}
	return store.Settings{
		Budget: 4 * catalog.Dollar, Catalog: *must(catalog.Parse("test", []byte(testCatalog))), Policy: "kairos-guarded",
		Traffic: store.Traffic{Workload: catalog.Workload{Classes: []catalog.Class{class}, GapCV: 1}},
	}
}

func startCluster(t *testing.T) *cluster {
	t.Parallel()
	c := &cluster{
		t: t, listen: "127.0.0.1:0", credentials: filepath.Join(t.TempDir(), "credentials"), machines: map[string]config.Machine{},
		admins: make([]string, 3), faults: make([]*inject.Injector, 3), stops: make([]func(), 3),
	}
	must(0, auth.Generate(c.credentials))
	c.initial = firstSettings()
	for range 3 {
		c.peers, c.dirs = append(c.peers, freeAddr()), append(c.dirs, t.TempDir())
	}
	c.run(node.Cloud, "cloud", func(loop *netloop.Loop) {
		c.cloud = must(cloud.New(loop, cloud.Options{Listen: "127.0.0.1:0", Catalog: c.initial.Catalog, Store: new(cloud.Memory), Launcher: c})).Addr()
	})
	c.run(node.Dispatcher, "d", func(loop *netloop.Loop) {
		uplink.New(loop, uplink.Options{Controllers: c.peers, Self: config.Dispatcher{Name: "d", Addr: "d:1"}, OnSnapshot: c.onSnapshot, Summarize: c.summarize})
	})
	for i := range 3 {
		c.start(i, true)
	}
	c.awaitMachines(4)
	return c
}

// run starts a node, and returns the function that kills it.
func (c *cluster) run(role node.Role, name string, build func(*netloop.Loop)) (stop func()) {
	loop := must(netloop.New(netloop.Options{
		Self: node.Peer{Role: role, Name: name}, Credentials: must(auth.Load(c.credentials, role)), Log: slog.New(slog.DiscardHandler),
	}))
	build(loop)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { _ = loop.Run(ctx) })
	stop = sync.OnceFunc(func() {
		cancel()
		running.Wait()
		loop.Close()
	})
	c.t.Cleanup(stop)
	return stop
}

func (c *cluster) start(i int, newCluster bool) {
	disk := must(consensus.OpenDisk(c.dirs[i]))
	var server *Server
	stop := c.run(node.Controller, fmt.Sprint(i), func(loop *netloop.Loop) {
		c.faults[i] = inject.Into(loop)
		service := must(NewService(loop, controller.Options{
			Consensus: consensus.Options{Peers: c.peers, Index: i, Disk: slowDisk{disk, &c.saveTimes[i], c.t.Context()}, NewCluster: newCluster},
			Provider:  provider.NewClient(loop, c.cloud), Initial: c.initial, Dispatchers: 1,
		}))
		server = must(Listen(c.listen, loop.Credentials(), service))
	})
	c.admins[i], c.stops[i] = server.Addr(), sync.OnceFunc(func() {
		stop()
		_, _ = server.Close(), disk.Close()
	})
	c.t.Cleanup(c.stops[i])
}

// client is a command that outlasts the elections which a stalling host causes.
func (c *cluster) client(only ...int) *Client {
	client := c.command(only...)
	client.electionWait = time.Minute
	return client
}

// command calls the given controllers, or all.
func (c *cluster) command(only ...int) *Client {
	t := Target{Credentials: c.credentials}
	for _, i := range only {
		t.Controllers = append(t.Controllers, c.admins[i])
	}
	if len(only) == 0 {
		t.Controllers = c.admins
	}
	return NewClient(t)
}

func (c *cluster) leader() int {
	return int(must(c.client().Status(c.t.Context())).Controller.Name[0] - '0')
}

// awaitMachines waits until exactly n machines are rented, serving and rated.
func (c *cluster) awaitMachines(n int) {
	c.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		s, err := c.client().Status(c.t.Context())
		if err == nil && s.Ready && s.CloudAnswers && s.LedgerUSD == s.CommittedUSD && s.Types[0].Machines == n && s.Types[0].Serving == n {
			return
		}
		if time.Now().After(deadline) {
			c.t.Fatalf("want %d machines, got %+v, %v", n, s, err)
		}
	}
}

func (c *cluster) Start(m cloud.Machine) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.machines[m.Name] = config.Machine{Name: m.Name, Type: m.Type.Name, State: config.Serving, Model: wire.Model{Name: "ranker", Version: "1"}}
}

func (c *cluster) Warn(string, time.Duration) {}

func (c *cluster) Kill(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	delete(c.machines, name)
}

func (c *cluster) onSnapshot(v *config.Snapshot) { c.version, c.draining = v.Version, v.Draining }

func (c *cluster) summarize(bool) config.Summary {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := config.Summary{Version: c.version, Span: uplink.SummaryEvery, Full: true, Types: []config.Usage{{Type: "box", Speed: 1}}}
	for _, m := range c.machines {
		if slices.Contains(c.draining, m.Name) {
			m.State = config.Drained
		} else {
			s.Types[0].Machines++
		}
		s.Machines = append(s.Machines, m)
	}
	return s
}
