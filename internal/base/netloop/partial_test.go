package netloop_test

import (
	"net"
	"strings"
	"testing"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
)

func TestUnfinishedFramesShareALimit(t *testing.T) {
	const senders, size = 12, 32 << 20
	p := newProbe()
	addr := start(t, node.Dispatcher, netloop.Options{}).listen(t, p)
	small, _ := frame.Append(nil, 1, 100)
	large, _ := frame.Append(nil, 2, size)
	modest := p.beginFrame(t, addr, 1, small)
	for range senders {
		p.beginFrame(t, addr, 1, large)
	}
	for range senders - 256<<20/size - 1 { // the last may not have been counted yet
		if err := next(t, p.closed); !strings.Contains(err.Error(), "unfinished frames") {
			t.Errorf("closed with %v", err)
		}
	}
	_, _ = modest.Write([]byte{0})
	if got := next(t, p.frames); got[0] != 1 || len(got) != 101 {
		t.Errorf("got a frame of kind %d, with %d bytes", got[0], len(got)-1)
	}
}

// beginFrame sends all but the last byte of a frame, from 127.0.0.host.
func (p *probe) beginFrame(t *testing.T, addr string, host byte, whole []byte) net.Conn {
	c, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IP{127, 0, 0, host}}}).DialContext(t.Context(), "tcp", addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = c.Close() })
	const hello = `{"role":"client","name":"a"}`
	opening, body := frame.Append(append([]byte("larkspur"), netloop.Version, 0), 0, len(hello))
	copy(body, hello)
	_, _ = c.Write(opening)
	next(t, p.opened)
	_, _ = c.Write(whole[:len(whole)-1]) // it fails if this one is closed
	return c
}

func TestManySmallUnfinishedFramesCostNoOtherPeerALargerOne(t *testing.T) {
	const size = 1 << 20
	p := &probe{opened: make(chan node.Conn, 1), closed: make(chan error, 1000), frames: newProbe().frames}
	addr := start(t, node.Dispatcher, netloop.Options{}).listen(t, p)
	small, _ := frame.Append(nil, 1, size)
	large, _ := frame.Append(nil, 2, 4*size)
	other := p.beginFrame(t, addr, 2, large)
	for range 256<<20/size + 8 {
		p.beginFrame(t, addr, 1, small)
	}
	_ = next(t, p.closed)
	_, _ = other.Write([]byte{0})
	if got := next(t, p.frames); got[0] != 2 {
		t.Errorf("got a frame of kind %d", got[0])
	}
}
