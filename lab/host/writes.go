package host

import (
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"larkspur/internal/base/node"
)

// writeCounter counts the socket writes of all of one role's processes on this host, in memory that they share. So a
// measurement wakes none of them, and still has the writes of those that were killed.
type writeCounter struct {
	path  string
	count *atomic.Uint64
}

// writeCounterOf returns a role's counter, which lasts as long as the process.
func (a *Agent) writeCounterOf(role node.Role) (writeCounter, error) {
	if c, ok := a.writes[role]; ok {
		return c, nil
	}
	fd, err := unix.MemfdCreate("larkspur-writes", unix.MFD_CLOEXEC)
	if err != nil {
		return writeCounter{}, err
	}
	c := writeCounter{path: fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), fd)}
	err = unix.Ftruncate(fd, counterBytes)
	if err == nil {
		c.count, err = OpenWriteCounter(c.path)
	}
	if err != nil {
		_ = unix.Close(fd)
		return writeCounter{}, err
	}
	a.writes[role] = c
	return c, nil
}

const counterBytes = 8

// OpenWriteCounter maps the counter that an agent gave to this process, for good.
func OpenWriteCounter(path string) (*atomic.Uint64, error) {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	b, err := unix.Mmap(int(f.Fd()), 0, counterBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	return (*atomic.Uint64)(unsafe.Pointer(&b[0])), nil
}
