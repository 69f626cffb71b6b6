package netloop

import (
	"os"
	"runtime"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
)

// poller waits for sockets, a timerfd and an eventfd. The timerfd gives microsecond timers on any kernel.
//
// A P is one of the Go scheduler's GOMAXPROCS slots, and the monitor is the runtime's sysmon thread. With several Ps the
// poller blocks in epoll_wait. For one, see oneCore.
type poller struct {
	// These are the descriptors of the epoll set, the timerfd and the eventfd.
	epoll, timer, wake int
	events             []unix.EpollEvent
	guests             int // other loops' epoll sets that are watched
	// armed is the time that the timerfd is set for, and yielded when yield last passed through the scheduler.
	armed, yielded time.Duration
	blocked        bool // since it yielded
	stats          *Stats

	cores int      // the Ps at the last wait
	one   *oneCore // nil with several Ps
	// check is pollBeforeParking, kept so that a wait allocates no closure.
	check func(uintptr) bool
	// ready and err are the outcome of the latest poll: how many of events it filled, or why it failed.
	ready     int
	err       error
	busyTurns int // turns since the goroutine last parked
}

func newPoller(stats *Stats) (_ *poller, err error) {
	p := &poller{epoll: -1, timer: -1, wake: -1, events: make([]unix.EpollEvent, 16), stats: stats}
	pollers.Add(1)
	defer func() {
		if err != nil {
			p.close()
			err = os.NewSyscallError("setting up epoll", err)
		}
	}()
	p.epoll, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	p.timer, err = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	p.wake, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		return nil, err
	}
	for _, fd := range []int{p.timer, p.wake} {
		err = p.watch(fd, 0, unix.EPOLLIN|unix.EPOLLET)
		if err != nil { // on the edge, so that neither needs a read
			return nil, err
		}
	}
	p.check = p.pollBeforeParking
	return p, nil
}

func (p *poller) close() {
	pollers.Add(-1)
	if p.one != nil {
		p.one.close()
	}
	_ = unix.Close(p.epoll)
	_, _ = unix.Close(p.timer), unix.Close(p.wake)
}

// watch changes the events that fd is watched for. None removes it, as epoll would go on reporting a hang-up.
func (p *poller) watch(fd int, old, events uint32) error {
	op := unix.EPOLL_CTL_MOD
	switch {
	case old == events:
		return nil
	case old == 0:
		op = unix.EPOLL_CTL_ADD
	case events == 0:
		op = unix.EPOLL_CTL_DEL
	}
	p.stats.Syscalls++
	return unix.EpollCtl(p.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// makeRoom lets one wait report every one of so many sockets.
func (p *poller) makeRoom(sockets int) {
	if len(p.events) < sockets+p.guests+2 {
		p.events = make([]unix.EpollEvent, 2*sockets+p.guests+2)
	}
}

// interrupt ends the current or next wait. It is safe from any goroutine.
func (p *poller) interrupt() { signal(p.wake) }

func signal(eventfd int) {
	one := [8]byte{1}
	_, _ = transfer(unix.SYS_WRITE, eventfd, one[:]) // it fails only if the counter is full, and then it is readable
}

// nap sleeps for a time, and isn't woken by any socket.
func (p *poller) nap(d time.Duration) {
	if p.one != nil {
		p.busyTurns = 0
		if p.one.nap(d) {
			p.stats.Sleeps++
		}
	} else if d > 0 {
		p.blocked = true
		p.stats.Sleeps++
		p.stats.Syscalls++
		ts := unix.NsecToTimespec(int64(d))
		_ = unix.Nanosleep(&ts, nil) // a signal only makes this turn early
	}
}

// wait returns the ready sockets, once there are any, the loop is interrupted or the time has come.
func (p *poller) wait(now, until time.Duration) ([]unix.EpollEvent, error) {
	if err := p.followCores(); err != nil {
		return nil, err
	}
	switch {
	case p.one == nil:
		p.yield(now)
		p.poll()
		if p.ready == 0 && until > now {
			p.arm(now, until)
			p.stats.Sleeps++
			p.blocked = true
			p.block(-1)
		}
	case p.busyTurns > 100:
		// A loop that never parks would starve the process's other goroutines. An ordinary system call wakes the
		// runtime's monitor, which polls for them.
		p.busyTurns = 0
		runtime.Gosched()
		p.block(0)
	case until <= now:
		p.poll()
	default:
		p.arm(now, until)
		if err := p.one.park.Read(p.check); err != nil {
			return nil, err
		}
	}
	p.busyTurns++
	return p.events[:p.ready], os.NewSyscallError("epoll_wait", p.err)
}

// add returns the events of the last wait, followed by those that have come since.
func (p *poller) add(events []unix.EpollEvent) ([]unix.EpollEvent, error) {
	events = slices.Clone(events)
	p.poll()
	return append(events, p.events[:p.ready]...), os.NewSyscallError("epoll_wait", p.err)
}

// yield passes through the runtime's scheduler now and then. Its monitor takes a goroutine that hasn't for 10 ms as
// stuck: it takes the P away at each nap, and goes on checking every 20 µs, which cost a dispatcher 5% of its time.
func (p *poller) yield(now time.Duration) {
	const every = 8 * time.Millisecond
	if now-p.yielded < every {
		return
	}
	// goyield reaches the goroutines that the network has woken only once in 61 times. If loops hold every P, nothing else would.
	if !p.blocked && int(pollers.Load()) >= p.cores {
		runtime.Gosched()
	} else {
		goyield()
	}
	p.yielded, p.blocked = now, false
}

// pollers counts those that are open in this process.
var pollers atomic.Int32

// goyield is runtime.Gosched without waking another thread to look for work, which saves a dispatcher a tenth of its CPU
// (journal/runtime-tricks.md). The runtime keeps it for outside use.
//
//go:linkname goyield runtime.goyield
func goyield()

func (p *poller) pollBeforeParking(uintptr) bool {
	p.poll()
	if p.ready > 0 || p.err != nil {
		return true
	}
	p.stats.Sleeps++
	p.busyTurns = 0
	return false
}

// poll fetches the events that are ready, without waiting.
func (p *poller) poll() {
	p.stats.Syscalls++
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epoll), uintptr(unsafe.Pointer(&p.events[0])), uintptr(len(p.events)), 0, 0, 0)
	p.ready = int(n)
	if errno != 0 {
		p.ready, p.err = 0, errno
	}
}

func (p *poller) block(timeoutMS int) {
	// SIGCONT interrupts the call. Taking that for "no events" would fire timers before the waiting frames are read.
	for p.err = unix.EINTR; p.err == unix.EINTR; { //nolint:errorlint // a bare errno
		p.stats.Syscalls++
		p.ready, p.err = unix.EpollWait(p.epoll, p.events, timeoutMS)
	}
	p.ready = max(p.ready, 0)
}

// arm sets the timerfd, unless it is set for that time already.
func (p *poller) arm(now, at time.Duration) {
	if at == p.armed {
		return
	}
	p.armed = at
	var spec unix.ItimerSpec
	if at != node.Never {
		spec.Value = unix.NsecToTimespec(int64(at - now))
	}
	p.stats.Syscalls++
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0) // its arguments are valid
}

// transfer reads or writes a descriptor that never blocks, without telling the runtime, which would wake its monitor.
// On a socket, recvfrom and sendto skip the checks that read and write make on files.
func transfer(trap uintptr, fd int, b []byte) (int, unix.Errno) {
	n, _, errno := unix.RawSyscall6(trap, uintptr(fd), uintptr(unsafe.Pointer(&b[0])), uintptr(len(b)), 0, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), 0
}
