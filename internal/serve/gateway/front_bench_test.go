package gateway_test

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/internal/serve/route"
)

// echo answers each query at once, with its IDs for scores.
type echo struct{ padder }

func (*echo) Start(j *gateway.Job) {
	j.End(&route.Result{Reply: wire.Reply{Outcome: wire.Predicted, Model: padderModel, Body: j.Query.Rows.IDs}, Dispatcher: "d"})
}

// BenchmarkFront times a gateway's own part of unary calls of 244 products, which come in bursts with the headers that grpc-go
// sends. Run it with -cpu 1. The caller's part is about 1 µs.
func BenchmarkFront(b *testing.B) {
	const burst, products, idBytes = 200, 244, "0123456789abcdef"
	d := before(b, func(node.Env) gateway.Backend { return new(echo) })
	conn, err := new(net.Dialer).DialContext(b.Context(), "tcp", d.GRPC)
	must(b, err)
	defer conn.Close()
	request := rawMessage()
	request.Id, request.Inputs[1].Shape[0], request.RawInputContents[1] = idBytes, products, make([]byte, 8*products)
	request.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 10e6}}}
	message := framed(0, request)

	var out, block bytes.Buffer
	framer, fields := http2.NewFramer(&out, bufio.NewReaderSize(conn, 1<<20)), hpack.NewEncoder(&block)
	framer.SetReuseFrames()
	_, _ = io.WriteString(conn, http2.ClientPreface)
	_ = framer.WriteSettings()
	_ = framer.WriteWindowUpdate(0, 1<<30)
	var blocks [][]byte
	for i := range 1000 {
		for _, f := range [][2]string{
			{":method", "POST"}, {":scheme", "http"}, {":path", pb.GRPCInferenceService_ModelInfer_FullMethodName}, {":authority", d.GRPC},
			{"content-type", "application/grpc"}, {"user-agent", "grpc-go/1.70.0"}, {"te", "trailers"}, {"grpc-timeout", fmt.Sprintf("%du", 9_000_000+i)},
		} {
			_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1]})
		}
		blocks = append(blocks, bytes.Clone(block.Bytes()))
		block.Reset()
	}
	// Each new timeout pushes the other fields down the table, so the encoding starts again from an empty one.
	blocks[0] = append([]byte{0x20, 0x3f, 0xe1, 0x1f}, blocks[0]...)

	began := cpuTime(b)
	for sent := 0; b.Loop(); {
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: uint32(2*sent + 1), BlockFragment: blocks[sent%len(blocks)], EndHeaders: true})
		_ = framer.WriteData(uint32(2*sent+1), true, message)
		sent++
		if sent%burst != 0 {
			continue
		}
		_ = framer.WriteWindowUpdate(0, burst*1200)
		_, err := out.WriteTo(conn)
		must(b, err)
		for ended, answered := 0, 0; ended < burst; {
			frame, err := framer.ReadFrame()
			must(b, err)
			switch f := frame.(type) {
			case *http2.DataFrame:
				answered++
			case *http2.PingFrame:
				_ = framer.WritePing(true, f.Data)
			case *http2.HeadersFrame:
				if f.StreamEnded() {
					ended++
				}
			}
			if ended > answered {
				b.Fatal("a call has failed")
			}
		}
	}
	b.ReportMetric(float64((cpuTime(b)-began).Nanoseconds())/float64(b.N), "cpu-ns/op")
}
