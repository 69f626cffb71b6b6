package burst

import (
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// avoidBBR runs before a socket connects or listens. Once BBR has begun on a socket, the kernel paces it whatever follows.
func avoidBBR(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		name, _ := unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) // a Unix socket has none
		if strings.HasPrefix(name, "bbr") {
			_ = unix.SetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno") // a host that forbids it keeps BBR
		}
	})
}
