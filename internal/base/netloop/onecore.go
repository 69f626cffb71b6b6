package netloop

import (
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// oneCore is how a poller waits while GOMAXPROCS is 1, which may change as the process runs.
//
// The runtime would answer each blocking call by waking its monitor thread and handing the only P to a third. So the
// loop parks on the runtime's own poller instead. A paced loop also takes turns with the process's other goroutines:
// they run before and after its nap, and the whole process sleeps through the nap. Requests that reach a gateway
// meanwhile wake no thread, and are then handled together, with warm caches. journal/stock-path.md has the gain.
type oneCore struct {
	epoll, flag *os.File // a copy of the loop's epoll descriptor, and an eventfd
	park, queue syscall.RawConn
	raise       func(fd uintptr) bool
	raised      bool
}

// followCores switches between the two ways of waiting.
func (p *poller) followCores() (err error) {
	p.cores = runtime.GOMAXPROCS(0)
	switch one := p.cores == 1; {
	case one && p.one == nil:
		p.one, err = newOneCore(p.epoll)
	case !one && p.one != nil:
		p.one.close()
		p.one = nil
	}
	return os.NewSyscallError("setting up epoll", err)
}

func newOneCore(epoll int) (*oneCore, error) {
	if err := unix.SetNonblock(epoll, true); err != nil { // or the runtime wouldn't poll it
		return nil, err
	}
	epoll, err := unix.FcntlInt(uintptr(epoll), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	flag, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	if err != nil {
		_ = unix.Close(epoll)
		return nil, err
	}
	o := &oneCore{epoll: os.NewFile(uintptr(epoll), "epoll"), flag: os.NewFile(uintptr(flag), "eventfd")}
	o.park, _ = o.epoll.SyscallConn() // they fail only for a nil file
	o.queue, _ = o.flag.SyscallConn()
	o.raise = func(fd uintptr) bool {
		o.raised = !o.raised
		if o.raised {
			signal(int(fd))
		}
		return !o.raised
	}
	return o, nil
}

func (o *oneCore) close() { _, _ = o.epoll.Close(), o.flag.Close() }

// letOthersRun returns once no other goroutine can run, or after about 10 ms of them. It waits for a descriptor that is
// ready, and the runtime polls descriptors only then.
func (o *oneCore) letOthersRun() { _ = o.queue.Read(o.raise) } // it fails only once the file is closed

// nap sleeps for that long without giving up the P.
func (o *oneCore) nap(d time.Duration) (slept bool) {
	began := time.Now()
	o.letOthersRun() // those that the turn has woken
	d -= time.Since(began)
	if d <= 0 {
		return false
	}
	ts := unix.NsecToTimespec(int64(d))
	_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0) // a signal only makes this turn early
	o.letOthersRun()                                                                  // wakes those whose sockets are ready
	o.letOthersRun()                                                                  // and waits for them
	return true
}
