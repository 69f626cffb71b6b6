package machine_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"gonum.org/v1/gonum/stat"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/machine"
	"larkspur/lab/twotower"
	"larkspur/lab/virtual"
)

// stopwatch is a dispatcher that sends one machine a list of batches, one at a time, and times each round trip.
type stopwatch struct {
	env     node.Env
	t       testing.TB
	profile catalog.Type
	done    func()
	conn    node.Conn
	next    node.Timer

	left  []int
	rows  wire.Rows
	sent  time.Duration
	times map[int][]float64
}

// newStopwatch times each point of the curve, and the smallest batch. It returns the spec of the machine to start.
func newStopwatch(t testing.TB, env node.Env, profile catalog.Type, repeats int, done func()) (*stopwatch, machine.Spec) {
	t.Helper()
	s := &stopwatch{env: env, t: t, profile: profile, done: done, left: []int{1}, times: map[int][]float64{}}
	for _, p := range profile.Curve {
		s.left = append(s.left, p.Products)
	}
	s.left, s.next = slices.Repeat(s.left, repeats), env.NewTimer(s.send)
	addr, err := env.Listen("127.0.0.1:0", func(node.Conn) node.Handler { return s })
	if err != nil {
		t.Fatal(err)
	}
	profile.SpeedSpread = 0 // the curve is that of a machine of average speed
	return s, machine.Spec{Name: "m", Type: profile, Membership: config.Membership{Dispatchers: []config.Dispatcher{{Name: "d", Addr: addr}}}}
}

func (s *stopwatch) Opened(node.Conn)        {}
func (s *stopwatch) Closed(node.Conn, error) {}

func (s *stopwatch) Frame(c node.Conn, kind byte, body []byte) {
	now := s.env.Now()
	switch kind {
	case wire.KindHello:
		wire.SendHeartbeat(c, wire.KindWelcome, now)
	case wire.KindAttach:
		s.conn = c
		node.Every(s.env, wire.HeartbeatEvery, func() { wire.SendHeartbeat(c, wire.KindHeartbeat, s.env.Now()) })
		s.send()
	case wire.KindResult:
		var r wire.Result
		if err := r.Parse(body); err != nil || !bytes.Equal(r.Body, twotower.Append(nil, &s.rows)) {
			s.t.Errorf("wrong scores for %d products: %v", s.rows.Count, err)
		}
		s.times[s.rows.Count] = append(s.times[s.rows.Count], float64(now-s.sent))
		s.next.Set(now + time.Duration(float64(now-s.sent)*(1/s.profile.SustainedShare()-1))) // stays clear of the knee
	}
}

func (s *stopwatch) send() {
	if len(s.left) == 0 {
		s.done()
		return
	}
	n := s.left[0]
	s.left, s.rows = s.left[1:], wire.Rows{Shopper: uint64(len(s.left)), Count: n, Format: wire.Format{IDBytes: 4}, IDs: make([]byte, 4*n)}
	for i := range n {
		s.rows.IDs[4*i] = byte(i)
	}
	s.sent = s.env.Now()
	(&wire.Batch{Sent: s.sent, StartBy: node.Never, Parts: []wire.Rows{s.rows}}).Send(s.conn)
}

// judge checks the mean of each size against 3% or 1 ms, and returns the largest error as a share of that allowance.
func (s *stopwatch) judge(network time.Duration) (worst float64) {
	if len(s.left) > 0 {
		s.t.Fatalf("%d batches were never made", len(s.left))
	}
	for n, times := range s.times {
		got, want := time.Duration(stat.Mean(times, nil))-network, s.profile.Curve.Time(n)
		off := float64((got - want).Abs()) / float64(max(want*3/100, time.Millisecond))
		worst = max(worst, off)
		if off > 1 {
			s.t.Errorf("%d products took %v, want %v", n, got, want)
		}
	}
	return worst
}

func types(t testing.TB, name string) []catalog.Type {
	t.Helper()
	c, err := catalog.Read(name)
	if err != nil {
		t.Fatal(err)
	}
	return c.Types
}

func TestBatchTimesMatchTheCurves(t *testing.T) {
	for _, name := range []string{"larkspur", "wide-deep", "paper-rm2", "paper-dien", "paper-wnd"} {
		for _, profile := range types(t, name) {
			t.Run(name+"/"+profile.Name, func(t *testing.T) {
				// A noisy type needs more batches for its mean to settle.
				w, done := virtual.NewWorld(1), false
				s, spec := newStopwatch(t, w.Start(node.Peer{Role: node.Dispatcher, Name: "d"}), profile, 100+int(4000*profile.NoiseCV), func() { done = true })
				machine.New(w.Start(node.Peer{Role: node.Worker, Name: spec.Name}), spec)
				w.RunUntil(time.Hour, func() bool { return done })
				s.judge(2 * virtual.Hop)
			})
		}
	}
}

// BenchmarkRealBatchTimes makes the same check on real worker processes, by round trips with nothing subtracted.
// It also reports each process's peak memory, and its CPU time for each batch, start-up included.
func BenchmarkRealBatchTimes(b *testing.B) {
	dir := b.TempDir()
	binary, keys := filepath.Join(dir, "larkspur"), filepath.Join(dir, "credentials")
	if out, err := exec.CommandContext(b.Context(), "go", "build", "-o", binary, "larkspur/cmd/larkspur").CombinedOutput(); err != nil {
		b.Fatalf("%v: %s", err, out)
	}
	if err := auth.Generate(keys); err != nil {
		b.Fatal(err)
	}
	for _, profile := range types(b, "larkspur") {
		b.Run(profile.Name, func(b *testing.B) {
			for b.Loop() {
				timeProcess(b, binary, keys, profile)
			}
		})
	}
}

func timeProcess(b *testing.B, binary, keys string, profile catalog.Type) {
	b.Helper()
	credentials, err := auth.Load(keys, node.Dispatcher)
	if err != nil {
		b.Fatal(err)
	}
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Dispatcher, Name: "d"}, Credentials: credentials})
	if err != nil {
		b.Fatal(err)
	}
	s, spec := newStopwatch(b, loop, profile, 20, loop.Stop)
	batches := len(s.left)
	loop.NewTimer(loop.Stop).Set(loop.Now() + time.Minute)
	process := exec.CommandContext(b.Context(), binary, "worker", "--name", spec.Name, "--credentials", keys, "--rented", "--control-pipe")
	process.Env, process.Stderr = append(os.Environ(), "GOMAXPROCS=1"), os.Stderr
	pipe, err := process.StdinPipe()
	if err != nil {
		b.Fatal(err)
	}
	if err := errors.Join(process.Start(), json.NewEncoder(pipe).Encode(machine.Order{Boot: &spec})); err != nil {
		b.Fatal(err)
	}
	if err := loop.Run(b.Context()); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(peakMB(b, process.Process.Pid), "MB")
	if err := process.Process.Signal(syscall.SIGTERM); err != nil || process.Wait() != nil {
		b.Fatalf("the worker didn't stop cleanly: %v, %v", err, process.ProcessState)
	}
	cpu := process.ProcessState.UserTime() + process.ProcessState.SystemTime()
	b.ReportMetric(float64(cpu.Microseconds())/float64(batches), "cpu-µs/batch")
	b.ReportMetric(100*s.judge(0), "%-of-allowance")
}

func peakMB(b *testing.B, pid int) float64 {
	b.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	_, rest, _ := bytes.Cut(status, []byte("VmHWM:"))
	var kB float64
	if _, scanErr := fmt.Sscan(string(rest), &kB); scanErr != nil {
		b.Fatal(err, scanErr)
	}
	return kB * 1024 / 1e6
}
