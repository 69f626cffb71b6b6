package burst

import (
	"net"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func congestionControl(t *testing.T, c net.Conn, err error) (name string) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	raw, _ := c.(syscall.Conn).SyscallConn()
	_ = raw.Control(func(fd uintptr) { name, err = unix.GetsockoptString(int(fd), unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	if err != nil {
		t.Fatal(err)
	}
	return name
}

func TestBothEndsKeepTheHostsCongestionControlUnlessItIsBBR(t *testing.T) {
	l, err := ListenConfig().Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := Dialer().DialContext(t.Context(), "tcp", l.Addr().String())
	dialled := congestionControl(t, c, err)
	c, err = l.Accept()
	accepted := congestionControl(t, c, err)
	c, err = new(net.Dialer).DialContext(t.Context(), "tcp", l.Addr().String())
	want := congestionControl(t, c, err)
	if strings.HasPrefix(want, "bbr") {
		want = "reno"
	}
	if dialled != want || accepted != want {
		t.Errorf("the dialled end has %s and the accepted end %s, want %s", dialled, accepted, want)
	}
}

func TestAUnixSocketIsDialledAsUsual(t *testing.T) {
	l, err := new(net.ListenConfig).Listen(t.Context(), "unix", filepath.Join(t.TempDir(), "s"))
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	c, err := Dialer().DialContext(t.Context(), "unix", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	_ = c.Close()
}
