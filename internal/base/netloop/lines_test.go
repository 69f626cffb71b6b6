package netloop_test

import (
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

// fromHost is a connection that tells when its first bytes have been read.
type fromHost struct {
	net.Conn
	host byte
	read chan struct{}
}

func (c fromHost) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IP{192, 0, 2, c.host}} }
func (fromHost) LocalAddr() net.Addr    { return new(net.TCPAddr) }
func (c fromHost) Read(b []byte) (int, error) {
	defer func() { c.read <- struct{}{} }()
	return c.Conn.Read(b)
}

func TestOneHostsFloodOfHandshakesDoesNotGoAheadOfAnothers(t *testing.T) {
	const flood = 200
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	l := start(t, node.Dispatcher, netloop.Options{})
	allWait, place := make(chan struct{}), make(chan int64, 1)
	var begun atomic.Int64
	shake := func(host byte) {
		near, far := net.Pipe()
		t.Cleanup(func() { _ = near.Close() })
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if n := begun.Add(1); host == 2 {
				place <- n
			}
			<-allWait
			return nil, errors.New("it has had its turn")
		}}
		socket := fromHost{far, host, make(chan struct{}, 8)}
		go func() { _ = tls.Client(near, &tls.Config{ServerName: "a"}).HandshakeContext(t.Context()) }()
		go func() { _ = l.Loop.Adopt(t.Context(), socket, config, nil) }()
		<-socket.read
	}
	for range flood {
		shake(1)
	}
	shake(2)
	time.Sleep(10 * time.Millisecond)
	close(allWait)
	if n := <-place; n > flood/10 {
		t.Errorf("%d of the flood's %d went first", n-1, flood)
	}
}
