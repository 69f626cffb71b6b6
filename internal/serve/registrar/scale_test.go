package registrar

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar/oldkeys"
)

// credentialsEnv names the credentials' folder, and makes the test binary run as a registrar. With restartEnv it
// is one that has restarted, at that address. With fullEnv it has a disk, and unless it has restarted, the old keys of so many IDs a second.
const credentialsEnv, restartEnv, fullEnv = "REGISTRAR_BENCH_CREDENTIALS", "REGISTRAR_BENCH_RESTART", "REGISTRAR_BENCH_FULL"

func TestMain(m *testing.M) {
	if dir := os.Getenv(credentialsEnv); dir != "" {
		serveBenchmark(dir)
		return
	}
	m.Run()
}

// BenchmarkRealSockets offers three registrar processes a cluster's IDs over TLS on loopback. Each dispatcher has a
// gateway, which is idle unless the case is "mixed". In an "overload" every dispatcher is refusing queries, and so hurries
// its batches. In a "restart" another registrar copies this one. It reports one registrar's cost, and the time from an ID's arrival to its verdict. It needs 8 cores.
func BenchmarkRealSockets(b *testing.B) {
	for _, size := range []offer{
		{perSecond: 300_000, dispatchers: 16},
		{perSecond: 1_000_000, dispatchers: 52},
		{perSecond: 2_000_000, dispatchers: 104},
		{perSecond: 3_000_000, dispatchers: 160},
	} {
		for _, name := range []string{"steady", "mixed", "overload", "restart"} {
			size.warmUp = warmUp
			size.mixed, size.hurried, size.restarts = name == "mixed", name == "overload", name == "restart"
			b.Run(fmt.Sprintf("%d/%s", size.perSecond, name), func(b *testing.B) {
				for b.Loop() {
					size.play(b)
				}
			})
		}
	}
}

// BenchmarkFullCopy replaces one of three registrars that have 30 minutes of IDs by an empty one, under their load. It takes about 20 minutes,
// 17 GB, and 10 GB of disk.
func BenchmarkFullCopy(b *testing.B) {
	o := offer{perSecond: 300_000, dispatchers: 16, restarts: true, warmUp: 10 * time.Second}
	b.Setenv(fullEnv, strconv.Itoa(o.perSecond))
	for b.Loop() {
		o.play(b)
	}
}

type offer struct {
	perSecond, dispatchers int
	mixed                  bool // half of the IDs come through gateways
	hurried, restarts      bool
	warmUp                 time.Duration
}

const (
	// warmUp gives a registrar a twelfth of the keys that it would come to hold. BenchmarkTable times a full table.
	warmUp, measureFor = Recent + 35*time.Second, 20 * time.Second
	// senderLoops is how many threads the reservers share.
	senderLoops = 4
)

func (o offer) play(b *testing.B) {
	dir := b.TempDir()
	must(0, auth.Generate(dir))
	var registrars []*process
	var addrs []string
	for range 3 {
		p := startProcess(b, dir, "")
		defer p.stop()
		registrars = append(registrars, p)
	}
	for _, p := range registrars {
		addrs = append(addrs, p.usage().Addr)
	}
	ctx, cancel := context.WithCancel(b.Context())
	var running sync.WaitGroup
	senders := make([]*sender, senderLoops)
	for i := range senders {
		senders[i] = o.newSender(dir, addrs)
		running.Go(func() { must(0, senders[i].loop.Run(ctx)) })
	}
	time.Sleep(o.warmUp)
	before := registrars[0].usage()
	began := time.Now()
	if o.restarts {
		registrars[2].stop()
		*registrars[2] = *startProcess(b, dir, addrs[2])
		for !registrars[2].usage().Voting {
			time.Sleep(heartbeatEvery)
		}
		b.ReportMetric(time.Since(began).Seconds(), "s-to-vote")
		copier := registrars[2].usage()
		b.ReportMetric(copier.CPU.Seconds(), "copier-cpu-s")
		b.ReportMetric(float64(copier.PeakKB)/1e3, "copier-MB")
	}
	time.Sleep(measureFor - time.Since(began))
	after := registrars[0].usage()
	cancel()
	running.Wait()

	var waits []time.Duration
	var won, lost float64
	for _, s := range senders {
		waits, won, lost = append(waits, s.waits...), won+s.won, lost+s.lost
	}
	slices.Sort(waits)
	seconds := (after.At - before.At).Seconds()
	b.ReportMetric((after.CPU-before.CPU).Seconds()/seconds, "cores")
	b.ReportMetric(float64(after.PeakKB)/1e3, "MB")
	b.ReportMetric(float64(after.Writes-before.Writes)/seconds, "writes/s")
	b.ReportMetric(float64(after.Sleeps-before.Sleeps)/seconds, "sleeps/s")
	b.ReportMetric(won/seconds, "won/s")
	b.ReportMetric(lost/seconds, "lost/s")
	b.ReportMetric(waits[len(waits)/2].Seconds()*1e3, "p50-ms")
	b.ReportMetric(waits[len(waits)*99/100].Seconds()*1e3, "p99-ms")
	b.ReportMetric(waits[len(waits)-1].Seconds()*1e3, "max-ms")
	b.ReportMetric(0, "ns/op")
}

// sender runs a share of the reservers, and counts their verdicts once the warm-up is over.
type sender struct {
	loop      *netloop.Loop
	from      time.Duration
	won, lost float64
	waits     []time.Duration
}

func (o offer) newSender(dir string, addrs []string) *sender {
	s := &sender{loop: newLoop(dir, node.Dispatcher)}
	s.from = s.loop.Now() + o.warmUp
	for range o.dispatchers / senderLoops {
		dispatcher, gateway := NewReserver(s.loop, addrs, s.count), NewReserver(s.loop, addrs, s.count)
		if perSecond := float64(o.perSecond) / float64(o.dispatchers); o.mixed {
			s.feed(dispatcher, perSecond/2, o.hurried)
			s.feed(gateway, perSecond/2, o.hurried)
		} else {
			s.feed(dispatcher, perSecond, o.hurried)
		}
	}
	return s
}

// feed reserves new keys at a steady rate. A reservation's handle is the time at which it was due.
func (s *sender) feed(c *Reserver, perSecond float64, hurried bool) {
	const reservationWithin = 66 * ms // as for a deadline of 60 ms
	gap := time.Duration(float64(time.Second) / perSecond)
	due := s.loop.Now() + 500*ms + time.Duration(s.loop.Rand().Int64N(int64(batchEvery)))
	var turn node.Timer
	hold := new(Hold)
	turn = s.loop.NewTimer(func() {
		now := s.loop.Now()
		for ; due <= now; due += gap {
			reserveNow(c, hold, s.loop.Rand().Uint64(), uint64(due), due+reservationWithin)
		}
		if hurried {
			c.Hurry()
		}
		turn.Set(now + netloop.BusyPace)
	})
	turn.Set(due)
}

func (s *sender) count(due uint64, v Verdict) {
	const timeOneIn = 61
	switch {
	case time.Duration(due) < s.from:
	case v != Won:
		s.lost++
	default:
		s.won++
		if int(s.won)%timeOneIn == 0 {
			s.waits = append(s.waits, s.loop.Now()-time.Duration(due))
		}
	}
}

// usage is what a registrar process has used so far.
type usage struct {
	netloop.Stats
	Addr    string
	At, CPU time.Duration
	PeakKB  int64
	Voting  bool
}

// serveBenchmark runs a registrar as its command does, and answers each line of its input with its usage.
func serveBenchmark(dir string) {
	loop := newLoop(dir, node.Registrar)
	o := Options{MaxKeys: MaxKeys, LoadLasts: 2 * warmUp, Listen: cmp.Or(os.Getenv(restartEnv), "127.0.0.1:0"), Fresh: os.Getenv(restartEnv) == ""}
	perSecond, _ := strconv.Atoi(os.Getenv(fullEnv))
	if perSecond > 0 {
		o.MaxKeys, o.LoadLasts, o.Disk = KeysFor(1.05*float64(perSecond)), 0, writeOnlyDisk{new(fakeDisk), must(os.CreateTemp(dir, "keys"))}
	}
	memory.KeepHeapWarm(loop.Done(), min(int64(o.MaxKeys)*BytesPerKey, 8<<30))
	s := must(New(loop, o))
	if o.Fresh {
		s.keys.fillAlike(perSecond)
	}
	runtime.GOMAXPROCS(sweepers)
	must(0, syscall.SetNonblock(syscall.Stdin, true))
	go func() {
		defer loop.Stop()
		for lines := bufio.NewScanner(os.NewFile(uintptr(syscall.Stdin), "input")); lines.Scan(); {
			loop.Post(func() {
				var r syscall.Rusage
				must(0, syscall.Getrusage(syscall.RUSAGE_SELF, &r))
				u := usage{loop.Stats(), s.Addr(), loop.Now(), time.Duration(r.Utime.Nano() + r.Stime.Nano()), peakKB(), s.Voting()}
				must(0, json.NewEncoder(os.Stdout).Encode(u))
			})
		}
	}()
	must(0, loop.Run(context.Background()))
}

type writeOnlyDisk struct {
	*fakeDisk
	file *os.File
}

func (d writeOnlyDisk) Append(block []byte) { must(d.file.Write(block)) }

// fillAlike is fillOld, with the same keys in every table.
func (t *table) fillAlike(perSecond int) {
	const keysAtOnce = 1 << 20
	keys, random := perSecond*int((Keep-exactFor).Seconds()), rand.New(rand.NewPCG(1, 1))
	loader := t.old.NewLoader(keys, t.capacity())
	batches := []*oldkeys.Batch{loader.NewBatch()}
	for i := range keys {
		batches[0].Add(oldkeys.Print{Hash: random.Uint64()}, exactTicks+random.IntN(keepTicks-exactTicks), t.now)
		if i%keysAtOnce == 0 || i == keys-1 {
			loader.Take(batches, t.now, runtime.GOMAXPROCS(0))
		}
	}
	t.takeLoaded(loader)
}

// peakKB is this process's most memory. Getrusage would count its parent's, from before the exec.
func peakKB() (kb int64) {
	_, rest, _ := strings.Cut(string(must(os.ReadFile("/proc/self/status"))), "VmHWM:")
	must(fmt.Sscan(rest, &kb))
	return kb
}

type process struct {
	cmd *exec.Cmd
	in  io.WriteCloser
	out *json.Decoder
}

func startProcess(b *testing.B, dir, restartAt string) *process {
	cmd := exec.CommandContext(b.Context(), os.Args[0])
	cmd.Env, cmd.Stderr = append(os.Environ(), credentialsEnv+"="+dir, restartEnv+"="+restartAt), os.Stderr
	p := &process{cmd, must(cmd.StdinPipe()), json.NewDecoder(must(cmd.StdoutPipe()))}
	must(0, cmd.Start())
	return p
}

func (p *process) usage() (u usage) {
	must(io.WriteString(p.in, "\n"))
	must(0, p.out.Decode(&u))
	return u
}

func (p *process) stop() {
	must(0, p.in.Close())
	must(0, p.cmd.Wait())
}

func newLoop(dir string, role node.Role) *netloop.Loop {
	return must(netloop.New(netloop.Options{
		Self: node.Peer{Role: role, Name: fmt.Sprint(role, "-", rand.Uint32())}, Credentials: must(auth.Load(dir, role)), AlwaysTLS: true,
	}))
}

func must[T any](v T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return v
}
