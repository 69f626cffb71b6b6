package netloop_test

import (
	"net"
	"testing"

	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
)

func TestUnfinishedHandshakesCannotKeepAllThePlaces(t *testing.T) {
	const limit = 16
	addr := start(t, node.Dispatcher, netloop.Options{MaxConns: limit}).listen(t, newProbe())
	for range 2 * limit {
		silent, err := new(net.Dialer).DialContext(t.Context(), "tcp", addr)
		if err != nil {
			t.Fatal(err)
		}
		defer silent.Close()
	}
	_, p := start(t, node.Client, netloop.Options{}).dial(addr)
	select {
	case <-p.opened:
	case err := <-p.closed:
		t.Error(err)
	}
}
