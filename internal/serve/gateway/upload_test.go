package gateway_test

import (
	"net"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/frame"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/wire"
	"larkspur/lab/tiny"
)

func TestAStopWaitsForAQueryThatIsStillArriving(t *testing.T) {
	t.Parallel()
	d := tiny.Start(t, tiny.Options{}).Dispatchers[0]
	socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", d.Addr)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	_, err = handshake.End{Self: node.Peer{Role: node.Client}}.Shake(t.Context(), socket, node.Dispatcher)
	if err != nil {
		t.Fatal(err)
	}
	query, _ := frame.Append(nil, wire.KindQuery, 1<<20)
	stopped, longestGap := make(chan struct{}), time.Duration(0)
	d.Post(func() { d.Role.Stop(func() { close(stopped) }) })
	for i, last := 0, time.Now(); i < 200; i, last = i+1, time.Now() {
		_, _ = socket.Write(query[i*100:][:100])
		time.Sleep(20 * time.Millisecond)
		longestGap = max(longestGap, time.Since(last))
	}
	select {
	case <-stopped:
		if longestGap < 500*time.Millisecond { // or else the host has stalled the upload
			t.Error("it stopped during the upload")
		}
	default:
		<-stopped // once the upload has stalled
	}
}
