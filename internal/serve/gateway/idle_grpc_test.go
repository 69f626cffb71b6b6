package gateway_test

import (
	"bufio"
	"bytes"
	"io"
	"strconv"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

// cCore returns what calls as gRPC's C core does before 1.68: it writes, and then reads until the call has ended. It also
// returns what reads for a while, as that library does every 5 s.
func cCore(t *testing.T, addr string) (ask asker, read func(frames int, within time.Duration) reply) {
	conn := dial(t, addr)
	_, _ = io.WriteString(conn, http2.ClientPreface)
	framer, stream := http2.NewFramer(conn, bufio.NewReader(conn)), uint32(1) // or a short deadline could fall inside a frame
	_ = framer.WriteSettings()
	read = func(frames int, within time.Duration) reply {
		_ = conn.SetReadDeadline(time.Now().Add(within))
		return readReply(framer, frames)
	}
	return func(id string) reply {
		var block bytes.Buffer
		fields := hpack.NewEncoder(&block)
		for _, f := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", pb.GRPCInferenceService_ModelInfer_FullMethodName},
			{"content-type", "application/grpc"}, {"user-agent", "grpc-python/1.67.1 grpc-c/44.0.0 (linux; chttp2)"},
		} {
			_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
		}
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: stream, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(stream, true, framed(0, message(id)))
		stream += 2
		return read(1000, patience)
	}, read
}

func TestAGRPCClientThatSeldomReadsIsServedAfterEachIdleTime(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		servedAfterEachIdleTime(t, strconv.Itoa)
	})
}

func TestAGRPCClientThatSeldomReadsIsServedAfterEachIdleTimeIfItGivesNoIDs(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		servedAfterEachIdleTime(t, func(int) string { return "" })
	})
}

func servedAfterEachIdleTime(t *testing.T, id func(int) string) {
	ask, read := cCore(t, start(t, tiny.Options{}).Dispatchers[0].GRPC)
	for i, polls := range []int{0, 0, 3} {
		for range polls {
			time.Sleep(1500 * time.Millisecond)
			read(2, 50*time.Millisecond) // the pings that have waited
		}
		time.Sleep(2500 * time.Millisecond)
		if ask(id(i)) != gotPrediction {
			t.Fatalf("query %d got no prediction", i)
		}
	}
}

func TestAGRPCRequestThatIsHeldUpBehindTheAnswerToAPingIsAsOldAsItsWait(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for name, connect := range map[string]func(t *testing.T, ask asker, read func(int, time.Duration) reply){
		"after a call": func(t *testing.T, ask asker, _ func(int, time.Duration) reply) {
			if ask("first") != gotPrediction {
				t.Fatal("no prediction before the partition")
			}
		},
		"as the first call": func(_ *testing.T, _ asker, read func(int, time.Duration) reply) {
			read(1, 10*time.Second) // the settings
		},
	} {
		cases[name] = func(t *testing.T) {
			p := new(partition)
			backend, d := beforeAPadder(t, 4)
			ask, read := cCore(t, p.before(t, d.GRPC))
			connect(t, ask, read)
			time.Sleep(1500 * time.Millisecond) // a ping reaches the client's host
			p.Lock()
			time.AfterFunc(heldFor, p.Unlock)
			read(1000, 50*time.Millisecond)
			ask("held")
			backend.expectAge(t, heldFor-50*time.Millisecond)
		}
	}
	eachInVirtualTime(t, cases)
}

func TestAGRPCClientThatSeldomReadsIsServedWhenItHasOnlyConnected(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ask, read := cCore(t, start(t, tiny.Options{}).Dispatchers[0].GRPC)
		read(1, 10*time.Second) // the settings
		time.Sleep(2500 * time.Millisecond)
		if ask("first") != gotPrediction {
			t.Error("it got no prediction")
		}
	})
}
