package httploop_test

import (
	"testing"
	"time"

	"golang.org/x/net/http2"

	"larkspur/internal/base/httploop"
	"larkspur/lab/virtual/tcp"
)

// pausedFor stops the server for that long, and calls meanwhile first.
func (e virtualEcho) pausedFor(span time.Duration, meanwhile func()) {
	n := e.echo.loop.(tcp.Loop)
	n.Pause()
	meanwhile()
	e.RunFor(span)
	n.Resume()
}

// drainer is a client that answers pings at once, whatever it has queued.
type drainer struct {
	*pinged
	conn *virtualConn
	ages map[uint32]time.Duration
}

func (e virtualEcho) drainer(t *testing.T) *drainer {
	conn := e.dial(true)
	c := &drainer{pingedOn(t, conn, e), conn, map[uint32]time.Duration{}}
	_ = c.WriteWindowUpdate(0, 1<<30)
	c.listen(time.Second)
	return c
}

func (c *drainer) call(bytes int) uint32 {
	id := c.begin("/age", false)
	_ = c.WriteData(id, true, make([]byte, bytes))
	return id
}

func (c *drainer) listen(span time.Duration) {
	for range span / time.Millisecond {
		c.clock.RunFor(time.Millisecond)
		for c.conn.received.Len() > 0 {
			frame, err := c.ReadFrame()
			must(c.t, err)
			switch f := frame.(type) {
			case *http2.PingFrame:
				_ = c.WritePing(true, f.Data)
			case *http2.DataFrame:
				if len(f.Data()) > 0 {
					c.ages[f.StreamID], err = time.ParseDuration(string(f.Data()[len("echo:"):]))
					must(c.t, err)
				}
			}
		}
	}
}

func TestAClientThatNeverLetsUpAfterOurPauseIsSoonServedAgain(t *testing.T) {
	e := startVirtual(timeLimits(time.Minute, 40*time.Second))
	c := e.drainer(t)
	e.pausedFor(time.Second, func() {
		for range 100 {
			c.call(2 << 10)
		}
	})
	var last uint32
	for woke := e.Now(); e.Now()-woke < 200*time.Millisecond; {
		last = c.call(2 << 10)
		c.listen(3 * time.Millisecond)
	}
	c.listen(time.Second)
	if age, ok := c.ages[last]; !ok || age > time.Millisecond {
		t.Errorf("its last call counts as %v old; answered: %v", age, ok)
	}
}

func TestABodyThatAPingOvertakesStillCountsFromOurPause(t *testing.T) {
	const pause = time.Second
	e := startVirtual(timeLimits(time.Minute, 40*time.Second))
	c := e.drainer(t)
	var id uint32
	e.pausedFor(pause, func() {
		c.call(16 << 10)
		id = c.begin("/age", false)
	})
	c.listen(300 * time.Millisecond)
	_ = c.WriteData(id, true, nil)
	c.listen(100 * time.Millisecond)
	if c.ages[id] < pause {
		t.Errorf("it counts as %v old", c.ages[id])
	}
}

func TestAfterOurPauseANewRequestIsReadAheadOfThoseThatWaited(t *testing.T) {
	e := startVirtual(timeLimits(time.Minute, 40*time.Second))
	connect := func() *httploop.Conn {
		return e.echo.server.Serve(tcp.New(e.echo.loop, func([]byte) {}), false, 0, e.echo)
	}
	stale, fresh := map[*httploop.Conn]bool{}, connect()
	for range 1000 {
		stale[connect()] = true
	}
	e.pausedFor(time.Second, func() {})
	for turn := 0; turn < 200 && len(stale) > 0; turn++ {
		e.echo.loop.Post(func() {
			for c := range stale {
				if !c.Defers() {
					delete(stale, c)
				}
			}
			if turn == 3 && (fresh.Defers() || len(stale) < 900) {
				t.Errorf("the new one waits, with %d of 1,000 old ones left", len(stale))
			}
		})
		e.RunFor(time.Millisecond)
		if turn < 3 && len(stale) == 0 {
			t.Fatal("all the old ones were read first")
		}
	}
	if len(stale) > 0 {
		t.Errorf("%d are still unread", len(stale))
	}
}
