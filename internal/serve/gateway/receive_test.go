package gateway_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/serve/gateway"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/calm"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func awaitIdle(t *testing.T, g *gateway.Gateway) {
	t.Helper()
	calm.Within(t, gateway.TransferTimeout, "nothing is held", func() bool { return holdsNothing(g) })
}

func holdsNothing(g *gateway.Gateway) bool {
	open, held := g.Load()
	return open == 0 && held == 0 && g.CallBytes() == 0
}

// encoded sends a request's bytes as they are.
type encoded struct{ encoding.CodecV2 }

func (encoded) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}

// The messages are encoded before the cluster starts. It shares this process, and under the race detector the client's
// own copy of 32 MB can hold up a garbage collection, and so the whole cluster, for a second.
func TestMessagesOfEverySizeAndEncoding(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		wants, messages := map[int]codes.Code{0: codes.OK, 5000: codes.OK, gateway.MaxBodyBytes - 200: codes.OK, gateway.MaxBodyBytes: codes.ResourceExhausted}, map[int][]byte{}
		for padding := range wants {
			r := message("")
			r.Parameters = map[string]*pb.InferParameter{"timeout": {ParameterChoice: &pb.InferParameter_Int64Param{Int64Param: 20e6}}}
			b, _ := proto.Marshal(r)
			messages[padding] = protowire.AppendBytes(protowire.AppendTag(b, 99, protowire.BytesType), make([]byte, padding))
		}
		d := start(t, tiny.Options{}).Dispatchers[0]
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()),
			grpc.WithDefaultCallOptions(grpc.ForceCodecV2(encoded{encoding.GetCodecV2("proto")})))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		for _, options := range [][]grpc.CallOption{nil, {grpc.UseCompressor("gzip")}} {
			for padding, want := range wants {
				err := conn.Invoke(t.Context(), pb.GRPCInferenceService_ModelInfer_FullMethodName, messages[padding], new(pb.ModelInferResponse), options...)
				if status.Code(err) != want {
					t.Errorf("%d more bytes, %v: got %v, want %v", padding, options, err, want)
				}
			}
		}
		awaitIdle(t, d.Gateway)
	})
}

func TestStreamGoesOnAfterAMessageThatIsNotDecoded(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context())
		exchange := func(r *pb.ModelInferRequest, want string) {
			t.Helper()
			got, err := askOn(stream, r)
			if cause, _, _ := strings.Cut(got.GetErrorMessage(), ":"); err != nil || cause != want || got.GetInferResponse().GetId() != r.GetId() {
				t.Errorf("%s: got %v, %v", r.GetId(), got, err)
			}
		}
		exchange(&pb.ModelInferRequest{Id: "a", RawInputContents: make([][]byte, 100_000)}, "invalid")
		release := d.Gateway.Fill()
		exchange(&pb.ModelInferRequest{Id: "b", RawInputContents: [][]byte{make([]byte, 1<<20)}}, "unavailable")
		release()
		exchange(message("b"), "")
		_ = stream.CloseSend()
		awaitIdle(t, d.Gateway)
	})
}

func TestIdleStreamsLeaveRoomForOtherCalls(t *testing.T) {
	d := start(t, tiny.Options{}).Dispatchers[0]
	service := dialGRPC(t, d, insecure.NewCredentials())
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var last pb.GRPCInferenceService_ModelStreamInferClient
	for range 1000 {
		last, _ = service.ModelStreamInfer(ctx)
	}
	if _, err := last.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("the last stream got %v", err)
	}
	if _, err := service.ModelInfer(ctx, message("")); err != nil {
		t.Error(err)
	}
	cancel()
	awaitIdle(t, d.Gateway)
}

// rudeClient speaks HTTP/2 itself. It answers pings, and gives the server no room to send any message.
func rudeClient(t *testing.T, addr string) (call func(method string, data []byte, end bool)) {
	conn, err := bubble.Dial(t.Context(), t, addr)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	_, _ = conn.Write([]byte(http2.ClientPreface))
	var writing sync.Mutex
	framer, id := http2.NewFramer(conn, conn), uint32(1)
	_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize})
	go func() {
		for frame, err := framer.ReadFrame(); err == nil; frame, err = framer.ReadFrame() {
			if ping, ok := frame.(*http2.PingFrame); ok {
				writing.Lock()
				_ = framer.WritePing(true, ping.Data)
				writing.Unlock()
			}
		}
	}()
	return func(method string, data []byte, end bool) {
		var block bytes.Buffer
		fields := hpack.NewEncoder(&block)
		for _, f := range [][2]string{{":method", "POST"}, {":scheme", "http"}, {":path", method}, {":authority", addr}, {"content-type", "application/grpc"}} {
			_ = fields.WriteField(hpack.HeaderField{Name: f[0], Value: f[1], Sensitive: true})
		}
		writing.Lock()
		defer writing.Unlock()
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
		_ = framer.WriteData(id, end, data)
		id += 2
	}
}

func TestHalfSentMessagesAreDropped(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		call := rudeClient(t, d.GRPC)
		for _, method := range []string{pb.GRPCInferenceService_ModelInfer_FullMethodName, pb.GRPCInferenceService_ModelStreamInfer_FullMethodName} {
			call(method, binary.BigEndian.AppendUint32([]byte{0}, gateway.MaxBodyBytes), false)
		}
		call(pb.GRPCInferenceService_ServerLive_FullMethodName, nil, false)
		tiny.Eventually(t, "both queries are open", func() bool { open, _ := d.Gateway.Load(); return open == 2 })
		if _, held := d.Gateway.Load(); held > 64<<10 {
			t.Errorf("two declared lengths hold %d bytes", held)
		}
		awaitDropped(t, "nothing is held", func() bool { return holdsNothing(d.Gateway) })
	})
}

func TestUnreadUnaryAnswersCountUntilTheyAreDropped(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d, began := start(t, tiny.Options{}).Dispatchers[0], time.Now()
		for d.Gateway.CallBytes() < gateway.MaxCallBytes*3/4 {
			call, before := rudeClient(t, d.GRPC), d.Gateway.CallBytes()
			for range 1000 {
				call(pb.GRPCInferenceService_ServerLive_FullMethodName, make([]byte, 5), true)
			}
			tiny.Eventually(t, "the answers count", func() bool { return d.Gateway.CallBytes() >= min(before+10<<20, gateway.MaxCallBytes*3/4) })
		}
		if took := time.Since(began); took >= gateway.TransferTimeout {
			t.Fatalf("the room was full only after %v, when the first answers were due to be dropped", took)
		}
		awaitDropped(t, "there is room again", func() bool { return d.Gateway.CallBytes() <= gateway.MaxCallBytes/2 })
	})
}
