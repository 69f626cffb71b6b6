package stock

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"net"
	"runtime"
	"testing"
	"testing/synctest"
)

// recordingConn is a socket that keeps what is written to it, or fails.
type recordingConn struct {
	net.Conn
	writes [][]byte
	err    error
	closed bool
}

func (c *recordingConn) Write(b []byte) (int, error) {
	runtime.Gosched()
	c.writes = append(c.writes, bytes.Clone(b))
	return len(b), c.err
}

func (c *recordingConn) Close() error {
	c.closed = true
	return nil
}

func TestGatheredBytesAllLeaveInOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := rand.NewChaCha8([32]byte{1})
		random, socket := rand.New(source), &recordingConn{}
		conn := &gatheringConn{Conn: socket}
		var sent []byte
		for range 2000 {
			b := make([]byte, random.IntN(2*maxGathered)>>random.IntN(16))
			_, _ = source.Read(b)
			if n, err := conn.Write(b); n != len(b) || err != nil {
				t.Fatalf("a write of %d bytes gave %d, %v", len(b), n, err)
			}
			sent = append(sent, b...)
			clear(b)
		}
		synctest.Wait()
		if got := bytes.Join(socket.writes, nil); !bytes.Equal(got, sent) {
			t.Errorf("the socket's %d bytes differ from the %d that were written", len(got), len(sent))
		}
	})
}

func TestWritesShareOneWhileTheSocketIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &recordingConn{}
		conn := &gatheringConn{Conn: socket}
		conn.sending.Lock()
		for range 10 {
			_, _ = conn.Write(make([]byte, 2000))
		}
		conn.sending.Unlock()
		synctest.Wait()
		if len(socket.writes) != 1 {
			t.Errorf("ten calls took %d writes", len(socket.writes))
		}
	})
}

func TestAGatheredWriteThatFailsEndsTheConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		socket := &recordingConn{err: net.ErrClosed}
		conn := &gatheringConn{Conn: socket}
		_, _ = conn.Write([]byte("first"))
		synctest.Wait()
		if _, err := conn.Write([]byte("second")); !errors.Is(err, net.ErrClosed) || !socket.closed {
			t.Errorf("the next write gave %v, and closed is %v", err, socket.closed)
		}
	})
}
