package httploop_test

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larkspur/lab/long"
)

// silence stands for the gateway's 40 s. It has a ping sent at about every sweep.
const silence = 4 * time.Second

// pinged is an HTTP/2 client that does nothing by itself.
type pinged struct {
	*http2.Framer
	t      *testing.T
	clock  clock
	lastID uint32
}

func newPinged(t *testing.T, e *echo) *pinged {
	return pingedOn(t, e.dial(t), realClock{time.Now()})
}

func pingedOn(t *testing.T, conn io.ReadWriter, clock clock) *pinged {
	_, _ = io.WriteString(conn, http2.ClientPreface)
	c := &pinged{Framer: http2.NewFramer(conn, conn), t: t, clock: clock}
	_ = c.WriteSettings()
	return c
}

func (c *pinged) begin(path string, last bool) uint32 {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", path}} {
		_ = encoder.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	c.lastID = (c.lastID + 1) | 1
	_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: c.lastID, BlockFragment: block.Bytes(), EndHeaders: true, EndStream: last})
	return c.lastID
}

// answerPings does so for that long. It calls before, if that is set, ahead of each answer.
func (c *pinged) answerPings(span time.Duration, before func()) {
	for began := c.clock.Now(); c.clock.Now()-began < span; {
		frame, err := c.ReadFrame()
		must(c.t, err)
		if ping, ok := frame.(*http2.PingFrame); ok {
			data := ping.Data
			if before != nil {
				before()
			}
			_ = c.WritePing(true, data)
		}
	}
}

// age returns the most that the server takes a request's age to be, if it is sent now.
func (c *pinged) age() time.Duration { return c.duration(c.begin("/oldest", true)) }

// duration reads a stream's answer.
func (c *pinged) duration(id uint32) time.Duration {
	for {
		frame, err := c.ReadFrame()
		must(c.t, err)
		if data, ok := frame.(*http2.DataFrame); ok && data.StreamID == id {
			age, err := time.ParseDuration(strings.TrimPrefix(string(data.Data()), "echo:"))
			must(c.t, err)
			return age
		}
	}
}

func TestTheAnswerToAPingProvesNothingOfAClientThatWeHoldBack(t *testing.T) {
	const span, frameBytes = 2 * time.Second, 16 << 10
	for name, holdBack := range map[string]func(c *pinged) (eachPing, release func()){
		"its streams are all open": func(c *pinged) (func(), func()) {
			for range 100 {
				c.begin("/", false)
			}
			return nil, func() { _ = c.WriteRSTStream(1, http2.ErrCodeCancel); _ = c.WriteRSTStream(3, http2.ErrCodeCancel) }
		},
		"its streams end as fast as it opens them": func(c *pinged) (func(), func()) {
			return func() {
				for range 100 {
					c.begin("/early", true)
				}
			}, func() {}
		},
		"a stream's window is held": func(c *pinged) (func(), func()) {
			id := c.begin("/held", false)
			for range 4 {
				_ = c.WriteData(id, false, make([]byte, frameBytes-1))
			}
			return nil, func() { _ = c.WriteRSTStream(id, http2.ErrCodeCancel) }
		},
		"it uses a window before every other answer": func(c *pinged) (func(), func()) {
			id, pings := c.begin("/messages", false), 0
			return func() {
				pings++
				for range 4 * (pings % 2) {
					_ = c.WriteData(id, false, make([]byte, frameBytes))
				}
			}, func() {}
		},
		"its socket fills in each of our pauses": func(c *pinged) (func(), func()) {
			id := c.begin("/", false)
			return func() {
				c.clock.RunFor(450 * time.Millisecond)
				_ = c.WriteData(id, false, make([]byte, frameBytes))
				_ = c.WriteData(id, false, make([]byte, frameBytes))
				c.begin("/early", true)
				c.begin("/early", true)
			}, func() {}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
			eachPing, release := holdBack(c)
			c.answerPings(span, eachPing)
			release()
			if age := c.age(); age < span*9/10 {
				t.Errorf("it has been held back for %v, and its next request counts as %v old", span, age)
			}
			c.answerPings(span, nil)
			if age := c.age(); age > span*3/4 {
				t.Errorf("it has had room for %v, and its next request counts as %v old", span, age)
			}
		})
	}
}

// It uses more than a window between any two regular pings, and yet nothing waits.
func TestABusyClientThatHasRoomStaysNew(t *testing.T) {
	t.Parallel()
	const span, frameBytes = 3 * time.Second, 16 << 10
	c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
	id, sent := c.begin("/messages", false), c.clock.Now()
	c.answerPings(span, func() {
		if c.clock.Now()-sent > 50*time.Millisecond {
			for range 4 {
				_ = c.WriteData(id, false, make([]byte, frameBytes))
			}
			sent = c.clock.Now()
		}
	})
	if age := c.age(); age > span/2 {
		t.Errorf("its next request counts as %v old", age)
	}
}

func TestAClientThatReadsSeldomIsOnlyAsOldAsItsLastRead(t *testing.T) {
	t.Parallel()
	const still = silence / 2
	c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
	c.clock.RunFor(still)
	c.answerPings(time.Second/4, nil)
	c.clock.RunFor(still)
	if age := c.age(); age < still || age > still*7/4 {
		t.Errorf("after %v of silence, its request counts as %v old", still, age)
	}
}

func TestAnAnswerToAPingThatWasNeverSentProvesNothing(t *testing.T) {
	t.Parallel()
	c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
	c.clock.RunFor(time.Second)
	for _, data := range [][8]byte{{}, {0x7f}, {0xff}} {
		_ = c.WritePing(true, data)
	}
	if age := c.age(); age < time.Second/2 || age > time.Minute {
		t.Errorf("its request counts as %v old", age)
	}
}

func TestASilentHTTP1ClientKeepsItsConnectionForTheLimit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	e, began := startWith(t, false, time.Minute, silence), time.Now()
	_, _ = io.Copy(io.Discard, e.dial(t))
	if kept := time.Since(began); kept < silence || kept > 4*silence {
		t.Errorf("it was kept for %v", kept)
	}
}

// On a close, curl would send the request again, and it would pass for new.
func TestARequestThatWaitedOutOurPauseIsReadThoughItsConnectionHasExpired(t *testing.T) {
	t.Parallel()
	const limit, pause = 2 * time.Second, 5 * time.Second
	e := startWith(t, false, time.Minute, limit)
	conn := e.dial(t)
	await(t, "connections are open", &e.conns, 1)
	e.loop.Post(func() {
		e.loop.NewTimer(func() { // the sweep is then due in the same turn, or ahead of the next one's writes
			_, _ = io.WriteString(conn, request("/oldest", ""))
			time.Sleep(pause)
		}).Set(e.loop.Now() + limit/8)
	})
	if age, _ := time.ParseDuration(readEcho(t, bufio.NewReader(conn))); age < pause {
		t.Errorf("it counts as %v old", age)
	}
}

func TestLaterBytesDoNotHideHowLongARequestWaitedInOurPause(t *testing.T) {
	t.Parallel()
	const pause = time.Second
	e := startWith(t, true, time.Minute, time.Hour)
	c := newPinged(t, e)
	c.age()
	thaw := e.freeze()
	first := c.begin("/age", true)
	time.Sleep(pause)
	c.begin("/", true)
	thaw()
	if age := c.duration(first); age < pause {
		t.Errorf("it arrived %v ago, and counts as %v old", pause, age)
	}
}

func TestAnAnswerThatLeavesTheConnectionOldClosesIt(t *testing.T) {
	t.Parallel()
	for limit, wantClosed := range map[time.Duration]bool{time.Hour: false, time.Second / 2: true} {
		conn := startWith(t, false, time.Minute, limit).dial(t)
		_, _ = io.WriteString(conn, request("/slow", ""))
		r, err := http.ReadResponse(bufio.NewReader(conn), nil)
		must(t, err)
		_ = r.Body.Close()
		if r.Close != wantClosed {
			t.Errorf("with a limit of %v, the answer closes it: %v", limit, r.Close)
		}
	}
}

// All its requests may have been pipelined at once, and each have been held up until the answer before it had left.
func TestAnHTTP1RequestIsAsOldAsItsConnection(t *testing.T) {
	t.Parallel()
	conn := start(t, false, time.Minute).dial(t)
	answers := bufio.NewReader(conn)
	_, _ = io.WriteString(conn, request("/", ""))
	readEcho(t, answers)
	const gap = 300 * time.Millisecond
	for gaps := range time.Duration(4) {
		_, _ = io.WriteString(conn, request("/oldest", ""))
		if age, _ := time.ParseDuration(readEcho(t, answers)); age < gaps*gap {
			t.Fatalf("it may have been sent %v ago, and counts as %v old", gaps*gap, age)
		}
		time.Sleep(gap)
	}
}

func TestAnUnavailableAnswerEndsAConnectionUnlessItIsNew(t *testing.T) {
	t.Parallel()
	e := startVirtual(timeLimits(time.Minute, 4*silence))
	conn := e.dial(false)
	answers := bufio.NewReader(conn)
	for _, wantClosed := range []bool{false, true} {
		if wantClosed {
			e.RunFor(silence / 3)
		}
		_, _ = io.WriteString(conn, request("/unavailable", ""))
		r, err := http.ReadResponse(answers, nil)
		must(t, err)
		_ = r.Body.Close()
		if r.Close != wantClosed {
			t.Errorf("the answer closes it: %v, want %v", r.Close, wantClosed)
		}
	}
}

// sendLarge sends a call that can fill a socket.
func (c *pinged) sendLarge(path string) uint32 {
	id := c.begin(path, false)
	_ = c.WriteData(id, false, make([]byte, 16<<10))
	_ = c.WriteData(id, true, make([]byte, 16<<10))
	return id
}

// One large call fills the client's socket in a partition. Its library then answers the pings ahead of the calls in its queue.
func TestAQueueBehindALoneLargeCallIsAsOldAsThePartition(t *testing.T) {
	t.Parallel()
	const partition = time.Second
	c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
	c.answerPings(time.Second/2, nil)
	c.clock.RunFor(partition)
	c.sendLarge("/later")
	for answered := 0; answered < 5; {
		frame, err := c.ReadFrame()
		must(t, err)
		if ping, ok := frame.(*http2.PingFrame); ok {
			_ = c.WritePing(true, ping.Data)
			answered++
		}
	}
	if age := c.age(); age < partition {
		t.Errorf("it has waited for %v, and counts as %v old", partition, age)
	}
}

// It is slow to read, so each answer is ready before it has answered a ping.
func TestAClientThatReadsOnlyDuringItsLargeCallsStaysNew(t *testing.T) {
	t.Parallel()
	const gap, calls = 600 * time.Millisecond, 5
	c := startVirtual(timeLimits(time.Minute, silence)).pinged(t)
	for range calls {
		c.clock.RunFor(gap)
		id := c.sendLarge("/oldest")
		c.clock.RunFor(later)
		for ended := false; !ended; {
			frame, err := c.ReadFrame()
			must(t, err)
			switch f := frame.(type) {
			case *http2.PingFrame:
				_ = c.WritePing(true, f.Data)
			case *http2.DataFrame:
				ended = f.StreamID == id && f.StreamEnded()
			}
		}
	}
	if age := c.age(); age > (calls-1)*gap {
		t.Errorf("its next request counts as %v old", age)
	}
}
