package host

import (
	"fmt"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/lab/cost"
	"larkspur/lab/machine"
)

// Counters add up the work of all of one role's processes on this host, in memory that they share. So a measurement wakes none
// of them, and still has the work of those that were killed.
type Counters struct {
	main, fronts loopCounters
	machines     machine.Counters
}

type loopCounters struct {
	work    [cost.Items]atomic.Uint64
	inTurns atomic.Int64
}

// Loops is what some event loops have done.
type Loops struct {
	Work    cost.Work     `json:"work"`
	InTurns time.Duration `json:"in_turns"`
}

// Add adds factor × other.
func (l *Loops) Add(other *Loops, factor float64) {
	l.Work.Add(&other.Work, factor)
	l.InTurns += time.Duration(factor * float64(other.InTurns))
}

func (c *loopCounters) read() (l Loops) {
	for i := range c.work {
		l.Work[i] = float64(c.work[i].Load())
	}
	l.InTurns = time.Duration(c.inTurns.Load())
	return l
}

// roleCounters are Counters, and the path at which a process can map them.
type roleCounters struct {
	*Counters
	path string
}

// countersOf returns a role's counters, which last as long as the process.
func (a *Agent) countersOf(role node.Role) (roleCounters, error) {
	if c, ok := a.counters[role]; ok {
		return c, nil
	}
	fd, err := unix.MemfdCreate("larkspur-counters", unix.MFD_CLOEXEC)
	if err != nil {
		return roleCounters{}, err
	}
	c := roleCounters{path: fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)}
	err = unix.Ftruncate(fd, countersBytes)
	if err == nil {
		c.Counters, err = OpenCounters(c.path)
	}
	if err != nil {
		_ = unix.Close(fd)
		return roleCounters{}, err
	}
	a.counters[role] = c
	return c, nil
}

const countersBytes = int64(unsafe.Sizeof(Counters{}))

// OpenCounters maps the counters that an agent gave to this process, for good.
func OpenCounters(path string) (*Counters, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	b, err := unix.Mmap(int(f.Fd()), 0, int(countersBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*Counters)(unsafe.Pointer(&b[0])), nil
}

// Writes returns the count of socket writes, for sockets that no loop owns. It is nil if c is.
func (c *Counters) Writes() *atomic.Uint64 {
	if c == nil {
		return nil
	}
	return &c.main.work[cost.Write]
}

// Machines returns the counters of simulated machines' batches. It is nil if c is.
func (c *Counters) Machines() *machine.Counters {
	if c == nil {
		return nil
	}
	return &c.machines
}

// Meters returns a netloop.Options.NewMeter for the loops of a role. It is nil if c is.
func (c *Counters) Meters(role node.Role) func() netloop.Meter {
	if c == nil {
		return nil
	}
	return func() netloop.Meter { return &meter{role: role, all: c, to: &c.main} }
}

// shareEvery is how often a loop adds its work to the counters, whose cache lines every process of the role contends for.
const shareEvery = 20 * time.Millisecond

// meter counts one loop's work.
type meter struct {
	role   node.Role
	all    *Counters
	to     *loopCounters
	frames cost.Frames

	total, shared     [cost.Items]uint64
	sharedAt, inTurns time.Duration // as of the last sharing
}

func (m *meter) Beside() netloop.Meter { return &meter{role: m.role, all: m.all, to: &m.all.fronts} }

func (m *meter) Frame(from node.Role, kind byte, body []byte) {
	m.frames.Received(from, m.role, kind, body, func(item cost.Item, n int) { m.total[item] += uint64(n) })
}

func (m *meter) Turn(now, inTurns time.Duration, s *netloop.Stats) {
	if now-m.sharedAt < shareEvery {
		return
	}
	t := &m.total
	t[cost.Wake], t[cost.Turn], t[cost.Read], t[cost.Write] = s.Sleeps, s.Turns, s.Reads, s.Writes
	t[cost.Byte], t[cost.Frame] = s.Bytes, s.FramesIn+s.FramesOut
	for i := range t {
		if t[i] > m.shared[i] {
			m.to.work[i].Add(t[i] - m.shared[i])
		}
	}
	m.to.inTurns.Add(int64(inTurns - m.inTurns))
	m.shared, m.sharedAt, m.inTurns = *t, now, inTurns
}
