package httploop_test

import (
	"testing"
	"time"

	"golang.org/x/net/http2"
)

func TestRequestsBehindASocketThatFilledInOurPauseCountFromItsStart(t *testing.T) {
	t.Parallel()
	const pause, drain, shortestPause, frameBytes = time.Second, 150 * time.Millisecond, 500 * time.Millisecond, 16 << 10
	e := startWith(t, true, time.Minute, time.Hour)
	c := newPinged(t, e)
	c.age()
	thaw := e.freeze()
	filling := c.begin("/", false)
	_ = c.WriteData(filling, false, make([]byte, frameBytes))
	_ = c.WriteData(filling, false, make([]byte, frameBytes))
	time.Sleep(pause)
	woke := time.Now()
	thaw()

	ping := c.nextPing()
	time.Sleep(drain)
	age := c.duration(c.begin("/age", true))
	hostMayHavePaused := time.Since(woke) > shortestPause // and the request would count from that pause
	if age < pause && !hostMayHavePaused {
		t.Errorf("a request ahead of the ping's answer may have waited for %v, and counts as %v old", pause, age)
	}
	_ = c.WritePing(true, ping)
	age = c.duration(c.begin("/age", true))
	if age > time.Since(woke)+pause/2 {
		t.Errorf("a request behind the ping's answer counts as %v old", age)
	}
}

func (c *pinged) nextPing() [8]byte {
	for {
		frame, err := c.ReadFrame()
		must(c.t, err)
		if ping, ok := frame.(*http2.PingFrame); ok {
			return ping.Data
		}
	}
}
