package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/sys/unix"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

func TestAClientThatWritesBeforeItReadsIsServedAfterIdling(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		conn := dial(t, start(t, tiny.Options{}).Dispatchers[0].GRPC)
		_, _ = io.WriteString(conn, http2.ClientPreface)
		framer, stream := http2.NewFramer(conn, conn), uint32(1)
		_ = framer.WriteSettings()
		time.Sleep(3 * time.Second)
		ask := func(id string) reply {
			writeCall(framer, stream, id)
			stream += 2
			return readReply(framer, 1000)
		}
		if got := ask("a"); got != gotPrediction {
			t.Errorf("it got %s", got)
		}
	})
}

// restByHTTP2 returns what posts a query and reads until its answer has ended, as httpx does, and what tells whether the
// connection has broken.
func restByHTTP2(t *testing.T, addr string, creds *auth.Credentials) (ask asker, broken func() bool) {
	conn, framer := dialHTTP2(t, addr, creds)
	stream := uint32(1)
	broken = func() bool {
		_ = conn.SetReadDeadline(time.Now().Add(100 * time.Millisecond))
		_, err := framer.ReadFrame()
		return err != nil && !errors.Is(err, os.ErrDeadlineExceeded)
	}
	return func(id string) reply {
		writePost(framer, stream, id, creds)
		stream += 2
		_ = conn.SetReadDeadline(time.Now().Add(patience))
		return readReply(framer, 1000)
	}, broken
}

func writePost(framer *http2.Framer, stream uint32, id string, creds *auth.Credentials) {
	var block bytes.Buffer
	fields := hpack.NewEncoder(&block)
	for _, f := range [][2]string{{":method", "POST"}, {":scheme", "https"}, {":path", inferPath}, {"authorization", "Bearer " + creds.Token()}} {
		_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
	}
	_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
	_ = framer.WriteData(stream, true, []byte(body(id, 0)))
}

// withTLS starts a cluster whose gateways offer REST by HTTP/2.
func withTLS(t *testing.T, batchTime time.Duration) (*tiny.Cluster, *auth.Credentials) {
	dir := t.TempDir()
	if err := auth.Generate(dir); err != nil {
		t.Fatal(err)
	}
	creds, _ := auth.Load(dir, node.Client)
	return start(t, tiny.Options{Credentials: dir, BatchTime: batchTime, Deadline: 10 * time.Second}), creds
}

func TestARESTClientThatWritesBeforeItReadsIsServedAfterEachIdleTime(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, creds := withTLS(t, 0)
		ask, _ := restByHTTP2(t, c.Dispatchers[0].HTTP, creds)
		for i, idle := range []time.Duration{0, 0, 0, 0, 2500 * time.Millisecond, 0, 4 * time.Second} {
			time.Sleep(idle)
			if ask(fmt.Sprint(i)) != gotPrediction {
				t.Fatalf("query %d got no prediction after %v", i, idle)
			}
		}
	})
}

func TestAnsweringPingsDuringASlowCallShowsNothingOfAnIdleClient(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c, creds := withTLS(t, 1200*time.Millisecond)
		ask, _ := restByHTTP2(t, c.Dispatchers[0].HTTP, creds)
		for i, idle := range []time.Duration{0, 2500 * time.Millisecond} {
			time.Sleep(idle)
			if ask(fmt.Sprint(i)) != gotPrediction {
				t.Fatalf("query %d got no prediction after %v", i, idle)
			}
		}
	})
}

// dropped counts the packets that a socket's filter has dropped.
func dropped(fd uintptr) uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	size := uint32(unsafe.Sizeof(info))
	_, _, _ = unix.Syscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	return info[unix.SK_MEMINFO_DROPS]
}

func TestALostPacketOfAnAnswerIsSentAgainWithinTwoDeadlines(t *testing.T) {
	const shortestRetry = 45
	addr := start(t, tiny.Options{Deadline: shortDeadline}).Dispatchers[0].HTTP
	raw, _ := dial(t, addr).(*net.TCPConn).SyscallConn()
	var err error
	_ = raw.Control(func(fd uintptr) { _, err = unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, shortestRetry) })
	if err != nil {
		t.Skip("the kernel is older than Linux 6.15:", err)
	}
	resendsSoon(t, addr)
}

// A gateway whose usual deadline is long leaves TCP's least wait alone, as an older kernel makes every gateway do.
func TestKnownIssueALostPacketIsSentAgainInTimeWithTCPsOwnLeastWait(t *testing.T) {
	known.Issue(t, "TCP waits 0.2 s before it sends a lone packet again")
	resendsSoon(t, start(t, tiny.Options{}).Dispatchers[0].HTTP)
}

const shortDeadline = 60 * time.Millisecond

// resendsSoon drops an answer's packet, and expects it again within two short deadlines.
func resendsSoon(t *testing.T, addr string) {
	// A busy host can only add to the time, so the quickest of several shows TCP's own. Each has a new connection: a client
	// that is held up acknowledges late, and TCP adds that to all of the connection's later waits.
	quickest := time.Hour
	for try := 0; try < 20 && quickest > 2*shortDeadline; try++ {
		conn := dial(t, addr)
		raw, _ := conn.(*net.TCPConn).SyscallConn()
		_, _ = io.WriteString(conn, post(body("", time.Minute)))
		readAnswer(t, conn)
		var sent time.Time
		_ = raw.Control(func(fd uintptr) {
			dropData := []unix.SockFilter{
				{Code: unix.BPF_LD | unix.BPF_LEN}, {Code: unix.BPF_JMP | unix.BPF_JGT, K: 60, Jf: 1}, // the longest header
				{Code: unix.BPF_RET}, {Code: unix.BPF_RET, K: 60},
			}
			before := dropped(fd)
			_ = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 4, Filter: &dropData[0]})
			sent = time.Now()
			_, _ = io.WriteString(conn, post(body("", time.Minute)))
			for dropped(fd) == before && time.Since(sent) < time.Second {
				time.Sleep(time.Millisecond)
			}
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
		})
		if code, _ := readAnswer(t, conn); code == http.StatusOK {
			quickest = min(quickest, time.Since(sent))
		}
	}
	if quickest > 2*shortDeadline {
		t.Errorf("it took %v at least", quickest)
	}
}
