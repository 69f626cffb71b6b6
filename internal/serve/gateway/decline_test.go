package gateway_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

type countedConn struct {
	net.Conn
	written *atomic.Int64
}

func (c countedConn) Write(b []byte) (int, error) {
	c.written.Add(int64(len(b)))
	return c.Conn.Write(b)
}

func TestLargeCallsThatAreShedAreNeverSentWhole(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		const size, calls = 200 << 10, 20
		c := start(t, tiny.Options{})
		d, written := c.Dispatchers[0], new(atomic.Int64)
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(
			func(context.Context, string) (net.Conn, error) { return countedConn{dial(t, d.GRPC), written}, nil }))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		service := pb.NewGRPCInferenceServiceClient(conn)
		large := func(id string) *pb.ModelInferRequest {
			r := rawMessage()
			r.Id, r.RawInputContents = id, append(r.RawInputContents, make([]byte, size))
			r.Inputs = append(r.Inputs, &pb.ModelInferRequest_InferInputTensor{Name: "request_bytes", Datatype: "UINT8", Shape: []int64{size}})
			return r
		}
		ask := func(id, want string) {
			if _, err := service.ModelInfer(t.Context(), large(id)); !strings.Contains(fmt.Sprint(err), want) {
				t.Errorf("%s: got %v, want %s", id, err, want)
			}
		}
		stream, _ := service.ModelStreamInfer(t.Context())
		ask("before", "<nil>")

		release := d.Gateway.FillBacklog()
		ask("first", "overloaded")
		before := written.Load()
		for i := range calls {
			ask(fmt.Sprint("shed", i), "overloaded")
		}
		if each := (written.Load() - before) / calls; each > size/10 {
			t.Errorf("the caller sent %d bytes of each call that was shed", each)
		}
		release()

		// The connection is still rationed.
		var all sync.WaitGroup
		for i := range calls {
			all.Go(func() {
				ask(fmt.Sprint("shed", i), "duplicate")
				ask(fmt.Sprint("after", i), "<nil>")
			})
		}
		all.Wait()
		_ = stream.Send(large("streamed"))
		if r, err := stream.Recv(); err != nil || r.GetErrorMessage() != "" {
			t.Errorf("a stream that was open meanwhile got %v %s", err, r.GetErrorMessage())
		}
		_ = stream.CloseSend()
		awaitIdle(t, d.Gateway)
	})
}

func TestAConnectionThatIsLeftUnreadIsStillAnsweredAndRecovers(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{Deadline: tiny.Deadline}).Dispatchers[0]
		service := dialGRPC(t, d, insecure.NewCredentials())
		release := d.Gateway.FillBacklog()
		d.Gateway.OweForRefusals()
		for i := range 3 {
			if _, err := service.ModelInfer(t.Context(), message(fmt.Sprint(i))); !strings.Contains(fmt.Sprint(err), "overloaded") {
				t.Errorf("in the flood: %v", err)
			}
		}
		release()
		if _, err := service.ModelInfer(t.Context(), patient(message("after"))); err != nil {
			t.Errorf("after it: %v", err)
		}
	})
}

func TestABacklogOfCancelledCallsCostsNoConnection(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		defer d.Gateway.FillBacklog()()
		d.Gateway.UseUpSheds()
		conn := dial(t, d.GRPC)
		var all, block bytes.Buffer
		all.WriteString(http2.ClientPreface)
		framer, encoder := http2.NewFramer(&all, conn), hpack.NewEncoder(&block)
		_ = framer.WriteSettings()
		for id := uint32(1); id < 12000; id += 2 {
			block.Reset()
			for name, value := range map[string]string{":method": "POST", ":scheme": "http", ":path": pb.GRPCInferenceService_ModelInfer_FullMethodName} {
				_ = encoder.WriteField(hpack.HeaderField{Name: name, Value: value})
			}
			_ = encoder.WriteField(hpack.HeaderField{Name: "content-type", Value: "application/grpc"})
			_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: id, BlockFragment: block.Bytes(), EndHeaders: true})
			_ = framer.WriteRSTStream(id, http2.ErrCodeCancel)
		}
		_ = framer.WritePing(false, [8]byte{})
		_, _ = conn.Write(all.Bytes())
		for {
			frame, err := framer.ReadFrame()
			if err != nil {
				t.Fatal(err)
			}
			if ping, ok := frame.(*http2.PingFrame); ok && ping.IsAck() {
				return
			}
		}
	})
}
