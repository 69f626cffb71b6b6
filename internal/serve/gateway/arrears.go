package gateway

import (
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel queues thousands of connections for a process that is paused. Their requests are late already, and serving them in
// order would make the new ones late too. So on waking they are taken off the queue as bare descriptors, which is many times
// quicker, and are then served newest first, by turns with those that come meanwhile.

// maxArrears is the usual length of the kernel's queue.
const maxArrears = 4096

// arrears belong to the goroutine that accepts.
type arrears struct {
	sockets  []int
	accepted time.Time // the latest connection
	newNext  bool
}

// makeRoom grows the process's table of descriptors now. The kernel takes 10 ms or more each time that it doubles that.
func (l *listener) makeRoom() {
	control(l.Listener.(*net.TCPListener), func(fd int) {
		if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, l.limit); err == nil {
			_ = unix.Close(high)
		}
	})
}

// Accept implements net.Listener.
func (l *listener) Accept() (net.Conn, error) {
	a := &l.arrears
	defer func() { a.accepted = time.Now() }()
	for len(a.sockets) > 0 {
		a.newNext = !a.newNext
		if a.newNext && !l.takeQueued(len(a.sockets)+1) {
			break
		}
		newest := a.sockets[len(a.sockets)-1]
		a.sockets = a.sockets[:len(a.sockets)-1]
		if socket := stillConnected(newest); socket != nil {
			return socket, nil
		}
	}
	socket, err := l.Listener.Accept()
	if err == nil && time.Since(a.accepted) > longestStall {
		if waited, _ := backlogged(socket); waited > longestStall {
			l.takeQueued(maxArrears)
		}
	}
	return socket, err
}

// stillConnected takes over a descriptor, and returns its connection. It returns nil if the caller has reset that: the kernel
// then has no address for the peer, and the gateway names every sender by its address.
func stillConnected(fd int) net.Conn {
	file := os.NewFile(uintptr(fd), "")
	defer file.Close()
	socket, err := net.FileConn(file)
	if err != nil {
		return nil
	}
	if socket.RemoteAddr() == nil {
		_ = socket.Close()
		return nil
	}
	return socket
}

// takeQueued takes connections until there are that many in arrears. If the listener is closed, it closes them all and returns false.
func (l *listener) takeQueued(upTo int) (open bool) {
	a := &l.arrears
	control(l.Listener.(*net.TCPListener), func(fd int) {
		for open = true; len(a.sockets) < upTo; {
			socket, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(fd), 0, 0, unix.SOCK_CLOEXEC, 0, 0) // the listener doesn't block
			if errno != 0 {
				return
			}
			a.sockets = append(a.sockets, int(socket))
		}
	})
	if !open {
		for _, socket := range a.sockets {
			_ = unix.Close(socket)
		}
		a.sockets = nil
	}
	return open
}
