package gateway

import (
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// The kernel queues thousands of connections for a process that is paused, or in a storm. The oldest are late already, and serving
// them in order would make the new ones late too, for as long as their callers retry. So once a connection has waited, the whole
// queue is taken as bare descriptors, and the newest go first. Turning one of those away costs a third of what it does by package net.

// maxArrears is the usual length of the kernel's queue.
const maxArrears = 4096

// makeRoom grows the process's table of descriptors now. The kernel takes 10 ms or more each time that it doubles that.
func (l *listener) makeRoom() {
	control(l.Listener.(*net.TCPListener), func(fd int) {
		if high, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, l.limit); err == nil {
			_ = unix.Close(high)
		}
	})
}

// admitted returns the next connection that the door lets in, and how long that has waited.
func (l *listener) admitted() (socket net.Conn, waited time.Duration, err error) {
	for socket == nil && err == nil {
		if len(l.arrears) > 0 && l.takeQueued() {
			socket, waited = l.fromArrears()
		} else {
			socket, waited, err = l.fromQueue()
		}
	}
	return socket, waited, err
}

// fromQueue waits for a connection, and returns nil if that is turned away.
func (l *listener) fromQueue() (socket net.Conn, waited time.Duration, err error) {
	socket, err = l.Accept()
	if err != nil {
		return nil, 0, err
	}
	admitted := false
	control(socket.(*net.TCPConn), func(fd int) { waited, admitted = l.knock(fd) })
	if !admitted || waited > minDeadline/2 {
		l.takeQueued()
	}
	if !admitted {
		_ = socket.Close()
		return nil, 0, nil
	}
	return socket, waited, nil
}

// fromArrears takes the newest connection, or the oldest if there is no room for more. It returns nil if that is turned away.
func (l *listener) fromArrears() (net.Conn, time.Duration) {
	fd := l.arrears[0]
	if last := len(l.arrears) - 1; last < maxArrears-1 {
		fd, l.arrears = l.arrears[last], l.arrears[:last]
	} else {
		l.arrears = l.arrears[1:]
	}
	waited, admitted := l.knock(fd)
	if !admitted {
		_ = unix.Close(fd)
		return nil, 0
	}
	return stillConnected(fd), waited
}

// knock asks the door about a new socket, and tells its client if it is turned away. The kernel completes connections for a
// frozen process too, and counts the time since data was last sent from then.
func (l *listener) knock(fd int) (waited time.Duration, admitted bool) {
	info := tcpInfo(fd)
	if info == nil {
		return 0, false
	}
	waited, ended := time.Duration(info.Last_data_sent)*time.Millisecond, info.State != unix.BPF_TCP_ESTABLISHED
	admitted = l.door.admits(hostGroup(fd), waited, ended)
	if !admitted && !ended {
		l.turnedAway.Add(1)
		if l.plainREST {
			turnAway(fd)
		}
	}
	return waited, admitted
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

// takeQueued takes connections until the queue is empty, or there are maxArrears. If the listener is closed, it closes them all and returns false.
func (l *listener) takeQueued() (open bool) {
	control(l.Listener.(*net.TCPListener), func(fd int) {
		for open = true; len(l.arrears) < maxArrears; {
			socket, _, errno := unix.RawSyscall6(unix.SYS_ACCEPT4, uintptr(fd), 0, 0, unix.SOCK_CLOEXEC, 0, 0) // the listener doesn't block
			if errno != 0 {
				return
			}
			l.arrears = append(l.arrears, int(socket))
		}
	})
	if !open {
		for _, socket := range l.arrears {
			_ = unix.Close(socket)
		}
		l.arrears = nil
	}
	return open
}
