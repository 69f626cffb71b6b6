package stock

import (
	"net"
	"runtime"
	"sync"
)

// maxGathered is how many bytes may wait to share a write. Beside so many, a write of their own costs little.
const maxGathered = 256 << 10

// gatheringConn lets calls that are made together share a write, and delays none that is made alone. Bytes leave in the order in
// which they were written. One goroutine at a time may write.
//
// grpc-go's writer runs as soon as one call has woken it, and waits for others only if it has under 1,000 bytes. So each query
// would take a system call, and a packet.
type gatheringConn struct {
	net.Conn

	sending sync.Mutex // held during a write to Conn, and taken before mu
	spare   []byte

	mu      sync.Mutex
	waiting []byte
	err     error // of an earlier write
}

// Write keeps a few bytes for later. For more it blocks, as a full socket does.
func (c *gatheringConn) Write(b []byte) (int, error) {
	if c.keep(b) {
		return len(b), nil
	}
	if err := c.flush(); err != nil {
		return 0, err
	}
	return c.Conn.Write(b)
}

// keep reports whether there was room for the bytes to wait.
func (c *gatheringConn) keep(b []byte) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.err != nil || len(c.waiting)+len(b) >= maxGathered {
		return false
	}
	if len(c.waiting) == 0 {
		go c.flushAfterOthers()
	}
	c.waiting = append(c.waiting, b...)
	return true
}

// flushAfterOthers first lets the goroutines run that are ready to.
func (c *gatheringConn) flushAfterOthers() {
	runtime.Gosched()
	if c.flush() != nil {
		_ = c.Close() // so that the reader hears of it, since nobody may write again
	}
}

// flush returns once all that has been kept is written.
func (c *gatheringConn) flush() error {
	c.sending.Lock()
	defer c.sending.Unlock()
	c.mu.Lock()
	c.waiting, c.spare = c.spare[:0], c.waiting
	err := c.err
	c.mu.Unlock()
	if err != nil || len(c.spare) == 0 {
		return err
	}
	_, err = c.Conn.Write(c.spare)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
	return err
}
