package gateway_test

import (
	"compress/zlib"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip" // for UseCompressor
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"

	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

func TestAShedQueryIsRefusedOnceAndSpendsItsID(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		d := c.Dispatchers[0]
		service := dialGRPC(t, d, insecure.NewCredentials())
		stream, _ := service.ModelStreamInfer(t.Context())
		expect(t, d, inferPath, body("answered", 0), 200, scores)
		for name, send := range map[string]func(id string) string{
			"rest": func(id string) string {
				_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, body(id, 0))
				return text
			},
			"grpc": func(id string) string {
				_, err := service.ModelInfer(t.Context(), message(id))
				return status.Convert(err).Message()
			},
			"stream": func(id string) string {
				r, _ := askOn(stream, message(id))
				return r.GetErrorMessage()
			},
		} {
			release := d.Gateway.FillBacklog()
			for _, id := range []string{name, name + `"quoted"`} {
				if got := send(id); !strings.Contains(got, "overloaded: query") {
					t.Errorf("%s: got %q", id, got)
				}
				expect(t, c.Dispatchers[1], inferPath, body(id, 0), 409, "duplicate")
			}
			if !strings.Contains(send("answered"), "duplicate ID") {
				t.Errorf("%s: an ID that has been answered got a second response", name)
			}
			release()
		}
	})
}

func TestAFloodIsTurnedAwayWithItsIDsUnspentButIsShedOnAStream(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		d := c.Dispatchers[0]
		service := dialGRPC(t, d, insecure.NewCredentials())
		stream, _ := service.ModelStreamInfer(t.Context())
		defer d.Gateway.FillBacklog()()
		d.Gateway.UseUpSheds()
		if _, err := service.ModelInfer(t.Context(), message("a")); status.Code(err) != codes.Unavailable {
			t.Errorf("a unary call got %v", err)
		}
		expect(t, d, inferPath, body("a", 0), 503, "short of CPU")
		expect(t, c.Dispatchers[1], inferPath, body("a", 0), 200, scores)
		if r, err := askOn(stream, message("b")); !strings.HasPrefix(r.GetErrorMessage(), "overloaded") {
			t.Errorf("a streamed query got %v %v", r, err)
		}
	})
}

// deflate is the compression that gRPC's C core offers beside gzip.
type deflate struct{}

func (deflate) Name() string                                 { return "deflate" }
func (deflate) Compress(w io.Writer) (io.WriteCloser, error) { return zlib.NewWriter(w), nil }
func (deflate) Decompress(r io.Reader) (io.Reader, error)    { return zlib.NewReader(r) }

func init() { encoding.RegisterCompressor(deflate{}) }

func TestDeflateAndPriorityAreAcceptedAndCounted(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		service, r := dialGRPC(t, d, insecure.NewCredentials()), message("a")
		r.Parameters = map[string]*pb.InferParameter{"priority": {ParameterChoice: &pb.InferParameter_Uint64Param{Uint64Param: 1}}}
		for _, want := range []codes.Code{codes.OK, codes.AlreadyExists} {
			if _, err := service.ModelInfer(t.Context(), r, grpc.UseCompressor("deflate")); status.Code(err) != want {
				t.Fatalf("got %v, want %v", err, want)
			}
		}
		tiny.Eventually(t, "both are in the statistics", func() bool {
			all, _ := service.ModelStatistics(t.Context(), &pb.ModelStatisticsRequest{})
			if len(all.GetModelStats()) != 1 {
				return false
			}
			s := all.GetModelStats()[0].GetInferenceStats()
			return s.GetSuccess().GetCount() == 1 && s.GetSuccess().GetNs() > 0 && s.GetFail().GetCount() == 1
		})
		for _, path := range []string{"/v2/models/stats", "/v2/models/ranker/stats", "/v2/models/ranker/versions/1/stats"} {
			expect(t, d, path, "", 200, `"success":{"count":1,`)
		}
		expect(t, d, "/v2/models/other/stats", "", 404, "ranker")
	})
}

func TestALowPriorityYieldsWhileAHigherOneIsRefused(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{}).Dispatchers[0]
		service := dialGRPC(t, d, insecure.NewCredentials())
		for name, send := range map[string]func(priority uint64) string{
			"rest": func(priority uint64) string {
				_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, strings.Replace(body("", 0), `"timeout"`, fmt.Sprintf(`"priority":%d,"timeout"`, priority), 1))
				return text
			},
			"grpc": func(priority uint64) string {
				r := message("")
				r.Parameters = map[string]*pb.InferParameter{"priority": {ParameterChoice: &pb.InferParameter_Uint64Param{Uint64Param: priority}}}
				_, err := service.ModelInfer(t.Context(), r)
				return fmt.Sprint(err)
			},
		} {
			tiny.Eventually(t, name+" is answered while there is room", func() bool { return !strings.Contains(send(2), "overloaded") })
			tiny.Eventually(t, name+" yields", func() bool {
				d.Gateway.NoteRefusals(30)
				return strings.Contains(send(2), "higher priority")
			})
			for _, priority := range []uint64{0, 1} {
				if text := send(priority); strings.Contains(text, "higher priority") {
					t.Errorf("%s, priority %d: %s", name, priority, text)
				}
			}
		}
	})
}

// grpc-go's own rule would hang up at the fourth ping.
func TestAClientThatPingsWithoutCallsIsKept(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		conn, err := bubble.Dial(t.Context(), t, start(t, tiny.Options{}).Dispatchers[0].GRPC)
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		_, _ = conn.Write([]byte(http2.ClientPreface))
		framer := http2.NewFramer(conn, conn)
		_ = framer.WriteSettings()
		for range 5 {
			_ = framer.WritePing(false, [8]byte{})
			for acked := false; !acked; {
				frame, err := framer.ReadFrame()
				if _, goAway := frame.(*http2.GoAwayFrame); goAway || err != nil {
					t.Fatalf("got %v, %v", frame, err)
				}
				ping, ok := frame.(*http2.PingFrame)
				acked = ok && ping.IsAck()
			}
			time.Sleep(700 * time.Millisecond)
		}
	})
}

func TestAWatchedGatewayServesForAWhileAfterTurningNotReady(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{NotReadyFor: 12 * time.Second}).Dispatchers[0]
		conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()))
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
		watch, _ := grpc_health_v1.NewHealthClient(conn).Watch(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		if r, err := watch.Recv(); r.GetStatus() != grpc_health_v1.HealthCheckResponse_SERVING {
			t.Fatalf("got %v, %v", r, err)
		}
		stopped := make(chan struct{})
		d.Post(func() { d.Gateway.Stop(func() { close(stopped) }) })
		if r, err := watch.Recv(); r.GetStatus() != grpc_health_v1.HealthCheckResponse_NOT_SERVING {
			t.Fatalf("got %v, %v", r, err)
		}
		expect(t, d, "/v2/health/ready", "", 503, "not ready")
		expect(t, d, inferPath, body("a", 0), 200, scores)
		<-stopped
	})
}
