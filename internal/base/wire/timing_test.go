package wire

import (
	"bytes"
	"testing"
	"time"

	"larkspur/internal/base/node"
)

type lastFrame struct {
	node.Conn
	body []byte
}

func (c *lastFrame) Reserve(_ byte, size int, _ time.Duration) []byte {
	c.body = make([]byte, size)
	return c.body
}

func FuzzTiming(f *testing.F) {
	var c lastFrame
	(&Timing{Key: 7, Miss: MissTrip, Hops: [Hops]time.Duration{time.Millisecond, NotTaken}, Machine: []byte("m1")}).Send(&c, 0)
	f.Add(c.body)
	f.Add(c.body[:timingHeader-1])
	f.Fuzz(func(t *testing.T, body []byte) {
		var timing Timing
		var again lastFrame
		if timing.Parse(body) != nil {
			return
		}
		timing.Send(&again, 0)
		if !bytes.Equal(again.body, body) {
			t.Errorf("%x was read as %+v, and written as %x", body, timing, again.body)
		}
	})
}
