package gateway_test

import (
	"fmt"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"

	"larkspur/internal/base/wire"
)

// BenchmarkRawAnswers times one answer after another by gRPC, from a backend that does no work to a caller that only reads them.
func BenchmarkRawAnswers(b *testing.B) {
	request := rawMessage()
	for _, size := range []int64{64 << 10, 512 << 10, wire.MaxRowBytes / 4} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			_, d := beforeAPadder(b, size)
			conn, err := new(net.Dialer).DialContext(b.Context(), "tcp", d.GRPC)
			must(b, err)
			defer conn.Close()
			_, _ = io.WriteString(conn, http2.ClientPreface)
			framer := http2.NewFramer(conn, conn)
			framer.SetReuseFrames()
			_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: 1 << 30})
			before := cpuTime(b)
			for id := uint32(1); b.Loop(); id += 2 {
				_ = framer.WriteWindowUpdate(0, uint32(size)+1<<10)
				writeMessage(framer, id, request)
				for ended := false; !ended; {
					frame, err := framer.ReadFrame()
					must(b, err)
					headers, ok := frame.(*http2.HeadersFrame)
					ended = ok && headers.StreamEnded()
				}
			}
			b.ReportMetric(float64((cpuTime(b)-before).Microseconds())/float64(b.N), "cpu-µs/op")
		})
	}
}
