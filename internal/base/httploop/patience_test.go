package httploop_test

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"larkspur/internal/base/httploop"
	"larkspur/lab/long"
)

// cutOff has the client's host drop every packet, and so acknowledge none.
func cutOff(t *testing.T, conn *net.TCPConn) (heal func()) {
	socket, err := conn.SyscallConn()
	must(t, err)
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, socket.Control(func(fd uintptr) {
		must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	return func() {
		must(t, socket.Control(func(fd uintptr) { must(t, unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)) }))
	}
}

func TestARequestWhoseBodyIsHeldUpEndsWithAStatus(t *testing.T) {
	t.Parallel()
	e := start(t, false, 200*time.Millisecond)
	text := request("/", "body")
	for _, part := range []string{text[:10], text[:len(text)-1]} {
		conn := e.dial(t)
		_, _ = io.WriteString(conn, part)
		if got, err := io.ReadAll(conn); !strings.HasPrefix(string(got), "HTTP/1.1 408") || err != nil {
			t.Errorf("%q ends with %q and %v", part, got, err)
		}
	}
	await(t, "exchanges are open", &e.open, 0)
}

// At a gateway's limits it stands still for over half an hour, as behind a TCP proxy whose other side is cut off.
func TestASilentHTTP2ClientKeepsItsConnectionAndGetsEverFewerPings(t *testing.T) {
	t.Parallel()
	const limit, still, mostPings = 800 * time.Millisecond, 45 * time.Second, 160
	e := startVirtual(timeLimits(time.Second, limit))
	conn := e.dial(true)
	back, silent := e.pinged(t), pingedOn(t, conn, e)
	e.RunFor(still)
	if age := back.age(); age < still*9/10 {
		t.Errorf("its request counts as %v old", age)
	}
	conn.deadline = e.Now() + time.Second
	frames := 0
	for frame, err := silent.ReadFrame(); !errors.Is(err, os.ErrDeadlineExceeded); frame, err = silent.ReadFrame() {
		must(t, err)
		frames++
		if frame.Header().Type == http2.FrameGoAway {
			t.Error("it was invited to send its calls again")
		}
	}
	if frames > mostPings {
		t.Errorf("it got %d frames", frames)
	}
}

func TestAnIdleHTTP2ConnectionStillTakesARequestThatWasOnItsWay(t *testing.T) {
	t.Parallel()
	c := startVirtual(httploop.Limits{Transfer: time.Minute, Silence: 10 * silence, Idle: time.Second / 4}).pinged(t)
	lastStream := func() uint32 {
		for {
			frame, err := c.ReadFrame()
			must(t, err)
			switch f := frame.(type) {
			case *http2.GoAwayFrame:
				return f.LastStreamID
			case *http2.PingFrame:
				_ = c.WritePing(true, f.Data)
			}
		}
	}
	if last := lastStream(); last != math.MaxInt32 {
		t.Fatalf("it was invited to send again every request after stream %d", last)
	}
	c.age()
	if last := lastStream(); last != c.lastID {
		t.Errorf("the connection ends after stream %d, want %d", last, c.lastID)
	}
}

// unacknowledged returns a connection whose client is cut off from its answer.
func unacknowledged(t *testing.T, unattended time.Duration) (e *echo, conn *net.TCPConn, heal func()) {
	e = startWith(t, false, 3*time.Second/2, 3*time.Second)
	e.unattended.Store(int64(unattended))
	conn = e.dial(t)
	heal = cutOff(t, conn)
	_, _ = io.WriteString(conn, request("/slow", "first"))
	await(t, "exchanges have ended", &e.ended, 1)
	return e, conn, heal
}

func TestAnUnacknowledgedAnswerOutlastsAPartitionOnlyWhileTheServerRuns(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const unattended = 9 * time.Second // the server looks only once a second, and its host may stall
	for name, runs := range map[string]bool{"it runs": true, "it stands still": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, conn, heal := unacknowledged(t, unattended)
			if !runs {
				e.loop.Post(func() { time.Sleep(2 * unattended) })
			}
			time.Sleep(2 * unattended)
			heal()
			got, err := io.ReadAll(conn)
			arrived := strings.Contains(string(got), "echo:first")
			if arrived != runs || (err == nil) != runs {
				t.Errorf("it ends with %q and %v", got, err)
			}
		})
	}
}

func TestADeadClientHoldsUpNeitherAStopNorANewcomer(t *testing.T) {
	t.Parallel()
	for name, dismiss := range map[string]func(*echo){
		"a stop":     func(e *echo) { e.server.Drain() },
		"a newcomer": func(e *echo) { e.latest.End() },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			e, _, _ := unacknowledged(t, time.Minute)
			e.loop.Post(func() { dismiss(e) })
			await(t, "connections are open", &e.conns, 0)
		})
	}
}

func TestAFewFullHTTP2ConnectionsAreKeptWithoutTheirExchanges(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const conns, kept, frameBytes = 40, 32, 16 << 10
	e := start(t, true, 3*time.Second)
	e.socketBytes.Store(frameBytes)
	var clients []*pinged
	for range conns {
		c := newPinged(t, e)
		_ = c.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
		_ = c.WriteWindowUpdate(0, 1<<30)
		for range 64 {
			_ = c.WriteData(c.begin("/", false), true, make([]byte, frameBytes))
		}
		clients = append(clients, c)
	}
	await(t, "connections are open", &e.conns, kept)
	await(t, "exchanges are open", &e.open, 0)
	served := 0
	for _, c := range clients {
		id := c.begin("/", true)
		for frame, err := c.ReadFrame(); err == nil; frame, err = c.ReadFrame() {
			if frame.Header().StreamID == id {
				served++
				break
			}
		}
	}
	if served != kept {
		t.Errorf("%d connections took another request, want %d", served, kept)
	}
}

func TestAStrangerThatOnlyListensOutlastsAPartition(t *testing.T) {
	for _, listens := range []bool{false, true} {
		e := startVirtual(timeLimits(10*time.Second, 40*time.Second))
		c := e.drainer(t)
		c.conn.served.SetStranger(true)
		if listens {
			c.conn.served.KeepForListener()
		}
		c.conn.socket.Cut(true, true)
		e.RunFor(5 * time.Minute)
		if c.conn.socket.Broken == listens {
			t.Errorf("it listens: %v, and its connection is closed: %v", listens, c.conn.socket.Broken)
		}
	}
}
