package calm

import (
	"fmt"
	"io"
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// pinnedNap is the sleep of the thread that each core gets.
	pinnedNap = 4 * time.Millisecond
	// More threads roam, with a longer sleep, so that a freeze of a random few of the host's threads catches one even on two cores.
	roamers, roamingNap = 14, 20 * time.Millisecond
	// shortestStall is above a timer's usual error.
	shortestStall = 3 * time.Millisecond
	// shortestCrowding is above the few time slices that a thread waits behind a test's own busy processes.
	shortestCrowding = 25 * time.Millisecond
	reportEvery      = 25 * time.Millisecond
)

// Watch is the witness. It writes these lines until its parent process ends, with times in seconds since 1970:
//
//	stall START END     a thread was due at START and didn't wake until END: it was frozen, or its core was withheld
//	crowded START END   a thread waited that long for a core, or programs outside the parent's family took that much of full cores
//	seen TIME           every thread's gap that began before TIME has been written
//
// Gaps of different threads overlap, and come in no order.
func Watch(out *os.File) error {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return fmt.Errorf("list the allowed cores: %w", err)
	}
	parent := os.Getppid()
	if _, err := runAs(strconv.Itoa(parent), out); err != nil { // measuring a crowd makes garbage, and this process can't collect any
		return err
	}
	sleepers := make([]sleeper, roamers+allowed.Count())
	runtime.GOMAXPROCS(len(sleepers) + 2) // each keeps a processor
	debug.SetGCPercent(-1)                // a collection would wait for all of them
	for i := range roamers {
		go sleepers[i].run(&allowed, roamingNap, out)
	}
	for core, next := 0, roamers; next < len(sleepers); core++ {
		if allowed.IsSet(core) {
			var one unix.CPUSet
			one.Set(core)
			go sleepers[next].run(&one, pinnedNap, out)
			next++
		}
	}
	for ; os.Getppid() == parent; time.Sleep(reportEvery) {
		seen := sleepers[0].woke.Load()
		for i := range sleepers {
			seen = min(seen, sleepers[i].woke.Load())
		}
		if seen == 0 {
			continue
		}
		if _, err := fmt.Fprintf(out, "seen %.6f\n", seconds(wallTime(seen))); err != nil {
			return err
		}
	}
	return nil
}

func seconds(t time.Time) float64 { return float64(t.UnixMicro()) / 1e6 }

func write(out io.Writer, kind string, g gap) {
	_, _ = fmt.Fprintf(out, "%s %.6f %.6f\n", kind, seconds(g.from), seconds(g.to)) // the next "seen" notices a closed output
}

// sleeper is one thread of the witness. Its times are nanoseconds.
type sleeper struct {
	nap unix.Timespec
	// woke is by the monotonic clock. Every gap before it has been written.
	woke atomic.Int64
	// schedstat is the thread's file of that name, and queued is from it: how long the thread has waited for a core in all.
	schedstat uintptr
	queued    int64
	now       unix.Timespec
	text      [80]byte
}

// run naps for ever on some cores, and writes the gaps.
func (s *sleeper) run(cores *unix.CPUSet, nap time.Duration, out io.Writer) {
	runtime.LockOSThread()
	_ = unix.SchedSetaffinity(0, cores) // if the core has gone, it watches the others
	var preemption unix.Sigset_t
	preemption.Val[0] = 1 << (unix.SIGURG - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &preemption, nil)
	fd, _ := unix.Open("/proc/thread-self/schedstat", unix.O_RDONLY, 0) // without it, every wait counts as a stall
	s.nap, s.schedstat = unix.NsecToTimespec(int64(nap)), uintptr(fd)
	s.readQueued()
	s.woke.Store(monotonic())
	for {
		woke, late, queued := s.napUntilLate()
		end := wallTime(woke)
		if g := (gap{end.Add(-late), end}); late-queued >= shortestStall {
			write(out, "stall", g)
		} else {
			write(out, "crowded", g)
		}
		s.woke.Store(woke)
	}
}

// napUntilLate keeps out of Go's scheduler, which would cost several times as much as the naps.
//
//go:nosplit
func (s *sleeper) napUntilLate() (woke int64, late, queued time.Duration) {
	for {
		_, _, _ = syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&s.nap)), 0, 0)
		_, _, _ = syscall.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_MONOTONIC, uintptr(unsafe.Pointer(&s.now)), 0)
		before := s.queued
		s.readQueued()
		woke = s.now.Nano()
		late, queued = time.Duration(woke-s.woke.Load()-s.nap.Nano()), time.Duration(s.queued-before)
		if late-queued >= shortestStall || late >= shortestCrowding {
			return woke, late, queued
		}
		s.woke.Store(woke)
	}
}

// readQueued reads the second number in schedstat.
//
//go:nosplit
func (s *sleeper) readQueued() {
	n, _, errno := syscall.RawSyscall6(unix.SYS_PREAD64, s.schedstat, uintptr(unsafe.Pointer(&s.text)), uintptr(len(s.text)), 0, 0, 0)
	if errno != 0 {
		return
	}
	s.queued = 0
	spaces := 0
	for _, c := range s.text[:n] {
		if c == ' ' {
			spaces++
		} else if spaces == 1 {
			s.queued = s.queued*10 + int64(c-'0')
		}
	}
}

func monotonic() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now)
	return now.Nano()
}

// wallTime converts a monotonic time. It reads the clocks again if a stall came between them.
func wallTime(at int64) time.Time {
	for {
		before, wall, after := monotonic(), time.Now(), monotonic()
		if time.Duration(after-before) < shortestStall/4 {
			return wall.Add(time.Duration(at - before))
		}
	}
}
