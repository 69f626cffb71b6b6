package e2e

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	_ "google.golang.org/grpc/encoding/gzip" // for UseCompressor
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
)

// The memory that docs/security.md says is enough for each role, whatever it is sent.
const (
	dispatcherCap = 1536 << 20
	controllerCap = 768 << 20
)

// capped is the processes of one role, with a cap on their resident memory, and a kernel limit just above it.
type capped struct {
	*testing.T
	pids  []int
	bytes uint64
}

func (c cluster) capMemory(role string, bytes uint64) capped {
	p := capped{c.T, c.processes(role), bytes}
	mapped := bytes * 4 / 3 // the kernel's limit also counts the gaps in the heap, which take no memory
	for _, pid := range p.pids {
		if err := unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: mapped, Max: mapped}, nil); err != nil {
			c.Fatal(err)
		}
	}
	return p
}

// survive runs send on many goroutines at once, and logs the highest resident memory meanwhile. Every answer must match.
func (p capped) survive(what string, senders int, want string, send func() string) {
	p.Helper()
	for _, pid := range p.pids {
		_ = os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte("5"), 0) // resets the peak, where that is allowed
	}
	var wg sync.WaitGroup
	began, answers := time.Now(), make([]string, senders)
	for i := range answers {
		wg.Go(func() { answers[i] = send() })
	}
	wg.Wait()
	peak := 0
	for _, pid := range p.pids {
		text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
		m := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(text)
		if m == nil {
			p.Fatalf("%s: process %d died", what, pid)
		}
		kB, _ := strconv.Atoi(string(m[1]))
		peak = max(peak, kB>>10)
	}
	p.Logf("%-28s x%-5d %5.2f s, peak %4d MiB", what, senders, time.Since(began).Seconds(), peak)
	if uint64(peak)<<20 > p.bytes {
		p.Errorf("%s: over the cap of %d MiB", what, p.bytes>>20)
	}
	wanted := regexp.MustCompile(want)
	for _, got := range answers {
		if !wanted.MatchString(got) {
			p.Errorf("%s: got %.300s, want %s", what, got, want)
			return
		}
	}
}

// field wraps a value in protobuf fields with those numbers, the outermost first.
func field(value []byte, numbers ...protowire.Number) []byte {
	for _, n := range slices.Backward(numbers) {
		value = protowire.AppendBytes(protowire.AppendTag(nil, n, protowire.BytesType), value)
	}
	return value
}

// encoded sends bytes as they are.
type encoded struct{}

func (encoded) Name() string { return "proto" }
func (encoded) Marshal(v any) (mem.BufferSlice, error) {
	return mem.BufferSlice{mem.SliceBuffer(v.([]byte))}, nil
}
func (encoded) Unmarshal(b mem.BufferSlice, v any) error {
	return proto.Unmarshal(b.Materialize(), v.(proto.Message))
}

func (c cluster) dialGRPC() *grpc.ClientConn {
	conn, err := grpc.NewClient(c.Dispatchers[0].GRPC, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(encoded{})))
	if err != nil {
		c.Error(err)
	}
	return conn
}

func (c cluster) unary(method string, message []byte, options ...grpc.CallOption) func() string {
	return func() string {
		conn := c.dialGRPC()
		defer conn.Close()
		return status.Convert(conn.Invoke(c.Context(), method, message, new(pb.ModelInferResponse), options...)).String()
	}
}

func openStream(ctx context.Context, conn *grpc.ClientConn) (grpc.ClientStream, error) {
	return conn.NewStream(ctx, &pb.GRPCInferenceService_ServiceDesc.Streams[0], pb.GRPCInferenceService_ModelStreamInfer_FullMethodName)
}

// streamed leaves its stream open until the context ends.
func streamed(ctx context.Context, conn *grpc.ClientConn, message []byte) string {
	var answer pb.ModelStreamInferResponse
	stream, err := openStream(ctx, conn)
	if err == nil {
		_ = stream.SendMsg(message) // RecvMsg has the error
		err = stream.RecvMsg(&answer)
	}
	return fmt.Sprint(answer.GetErrorMessage(), err)
}

// post takes its headers as name, value.
func post(url string, body []byte, headers ...string) func() string {
	return func() string {
		r, _ := http.NewRequest(http.MethodPost, url, bytes.NewReader(body))
		for pair := range slices.Chunk(headers, 2) {
			r.Header.Set(pair[0], pair[1])
		}
		return fmt.Sprintln(statusAndText(http.DefaultClient.Do(r))) //nolint:bodyclose // statusAndText closes it
	}
}

func gzipped(b []byte) []byte {
	var out bytes.Buffer
	w := gzip.NewWriter(&out)
	_, _ = w.Write(b)
	_ = w.Close()
	return out.Bytes()
}

// The tests of a memory cap take all of a small host, so they don't run beside the other tests.
func TestDispatcherStaysUnderItsMemoryCap(t *testing.T) {
	floodWithBadBodies(user{T: t, home: t.TempDir()}, dispatcherCap)
}

func floodWithBadBodies(u user, capBytes uint64) {
	const (
		infer   = pb.GRPCInferenceService_ModelInfer_FullMethodName
		size    = gateway.MaxBodyBytes - 1000
		numbers = 4 << 20 // as many as the largest query has
		senders = 48      // whose bodies alone would fill the cap
	)
	// A server that refuses a REST body may hang up before its sender has read why. One that a small host has
	// stalled closes its connections.
	orFull := "|unavailable: |code = Unavailable|EOF|connection reset|broken pipe|closed"
	if capBytes < dispatcherCap {
		orFull += "|more memory than this server has"
	}
	t, c := u.T, u.startCluster()
	p := c.capMemory("dispatcher", capBytes)
	fill := func(piece []byte) []byte { return bytes.Repeat(piece, size/len(piece)) }
	ranker := func(rest []byte) []byte { return append(field([]byte(gateway.Model), 1), rest...) }
	tensors, varints := fill(field(nil, 5)), field(make([]byte, size), 5, 5, 3)
	p.survive("one message of empty tensors", 1, "InvalidArgument.*fields", c.unary(infer, tensors))
	p.survive("one message of varints", 1, "InvalidArgument.*numbers", c.unary(infer, varints))
	p.survive("map entries", senders, "fields"+orFull, c.unary(infer, fill(field(nil, 4))))
	p.survive("varints that are decoded", senders, "datatype"+orFull, c.unary(infer, ranker(field(make([]byte, numbers), 5, 5, 3))))
	p.survive("compressed", senders/2, "numbers"+orFull, c.unary(infer, varints, grpc.UseCompressor("gzip")))
	p.survive("another method", senders, "ResourceExhausted", c.unary(pb.GRPCInferenceService_ServerLive_FullMethodName, tensors))
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	var conns [8]*grpc.ClientConn
	for i := range conns {
		conns[i] = c.dialGRPC()
		defer conns[i].Close()
	}
	onAnyConn := func(message []byte) func() string {
		var next atomic.Int32
		return func() string { return streamed(ctx, conns[int(next.Add(1))%len(conns)], message) }
	}
	p.survive("streams", senders, "fields"+orFull, onAnyConn(tensors))
	p.survive("thousands of streams", 6000, "fields"+orFull, onAnyConn(tensors[:512<<10]))

	url := c.inferURL()
	list := func(head, item, tail string, n int) []byte { return []byte(head + strings.Repeat(item, n) + tail) }
	nulls := list(`{"outputs":[`, "null,", "null]}", size/5)
	head := fmt.Sprintf(`{"inputs":[{"name":"products","datatype":"INT32","shape":[%d],"parameters":{"binary_data_size":%d}}]}`, size/4, size)
	p.survive("JSON of empty tensors", senders, "fields"+orFull, post(url, nulls))
	p.survive("JSON numbers that are decoded", senders, "shape"+orFull, post(url, list(`{"inputs":[{"datatype":"INT64","data":[`, "0,", "0]}]}", numbers)))
	p.survive("compressed JSON", 1000, "fields"+orFull, post(url, gzipped(nulls), "Content-Encoding", "gzip"))
	p.survive("binary", senders, "^400"+orFull, post(url, append([]byte(head), make([]byte, size)...), oip.LengthHeader, strconv.Itoa(len(head))))

	// The streams are still open. Now nearly every connection that is left is taken too, and starts a request.
	for addr, start := range map[string]string{
		c.Dispatchers[0].GRPC: http2.ClientPreface + "\x00\x00\x00\x04\x00\x00\x00\x00\x00", // and empty settings
		c.Dispatchers[0].HTTP: "POST /v2/models/ranker/infer HTTP/1.1\r\nHost: a\r\nContent-Length: 1000000\r\nA: " + strings.Repeat("a", 15_000) + "\r\n\r\n",
	} {
		limit := gateway.MaxConns
		if addr == c.Dispatchers[0].HTTP {
			limit = gateway.MaxRESTConns
		}
		for range limit - 2*senders {
			conn, err := net.Dial("tcp", addr)
			if err != nil {
				t.Fatal(err)
			}
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			_, _ = io.WriteString(conn, start) // it may have been turned away
		}
	}
	p.survive("all of it, on 12,000 connections", senders, "fields"+orFull, func() string {
		return c.unary(infer, tensors)() + post(url, nulls)()
	})
	cancel()
	c.await("a query to be answered", func() bool { return c.infer(smallQuery) == http.StatusOK })
}

func TestControllerStaysUnderItsMemoryCap(t *testing.T) {
	c := user{T: t, home: t.TempDir()}.startCluster()
	p := c.capMemory("controller", controllerCap)
	token, err := os.ReadFile(filepath.Join(c.Credentials, auth.TokenFile(node.Operator)))
	if err != nil {
		t.Fatal(err)
	}
	change := func(catalog string) func() string {
		body, _ := json.Marshal(map[string]any{"catalog": catalog, "dry_run": true})
		return post("http://"+c.Controllers[0]+"/v1/changes", body, "Authorization", "Bearer "+strings.TrimSpace(string(token)))
	}
	lines := func(format string, n int) string {
		var b strings.Builder
		for i := range n {
			fmt.Fprintf(&b, format, i, i+1)
		}
		return b.String()
	}
	const orBusy = "|too many changes at once|connection reset|broken pipe|closed"
	p.survive("300,000 keys", 1, "^400.*larger than 1 MiB", change(lines("k%d: %d\n", 300_000)))
	p.survive("60,000 keys", 1, "^400.*too many keys", change(lines("k%d: %d\n", 60_000)))
	p.survive("nesting", 1, "^400.*depth", change(strings.Repeat("[", 200_000)))
	p.survive("aliases", 1, "^400.*aliases", change("- &a0 [1, 1]\n"+lines("- &a%[2]d [*a%[1]d, *a%[1]d]\n", 60)))
	p.survive("one long word", 1, "^400.*set of keys", change(strings.Repeat("<", 1_000_000)))
	p.survive("the most tokens", 16, "^400.*set of keys"+orBusy, change("["+strings.Repeat("{a},", 65_000)+"]"))
	p.survive("the largest bodies", 64, "^400.*larger than 1 MiB"+orBusy, change(strings.Repeat("a", 8<<20-100)))
	c.start("status").succeed()
}
