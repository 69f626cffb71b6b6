package gateway_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
)

func framed(flag byte, m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return append(binary.BigEndian.AppendUint32([]byte{flag}, uint32(len(b))), b...)
}

// inPieces gives a few bytes at each read, and each read becomes a frame.
type inPieces struct {
	io.Reader
	r *rand.Rand
}

func (p inPieces) Read(b []byte) (int, error) {
	return p.Reader.Read(b[:min(len(b), 1+p.r.IntN(1<<p.r.IntN(12)))])
}

// callByHand makes a gRPC call with net/http, and returns its messages and its status. Headers come as name, value.
func callByHand(t *testing.T, d tiny.Dispatcher, method string, body []byte, headers ...string) (messages [][]byte, code string) {
	t.Helper()
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	defer transport.CloseIdleConnections()
	r, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, "http://"+d.GRPC+method, inPieces{bytes.NewReader(body), rand.New(rand.NewPCG(1, 2))})
	for pair := range slices.Chunk(append([]string{"Content-Type", "application/grpc"}, headers...), 2) {
		r.Header.Set(pair[0], pair[1])
	}
	response, err := transport.RoundTrip(r)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	rest, _ := io.ReadAll(response.Body)
	for response.StatusCode == http.StatusOK && len(rest) > 0 {
		end := 5 + binary.BigEndian.Uint32(rest[1:])
		messages, rest = append(messages, rest[5:end]), rest[end:]
	}
	return messages, response.Header.Get("Grpc-Status") + response.Trailer.Get("Grpc-Status")
}

func TestMessagesMayBeCutIntoFramesAnywhere(t *testing.T) {
	const queries = 3000 // more than may be open at once
	d := start(t, tiny.Options{}).Dispatchers[0]
	var body []byte
	for i := range queries {
		body = append(body, framed(0, message(fmt.Sprint(i)))...)
	}
	messages, code := callByHand(t, d, pb.GRPCInferenceService_ModelStreamInfer_FullMethodName, body)
	seen := map[string]bool{}
	for _, b := range messages {
		var m pb.ModelStreamInferResponse
		if err := proto.Unmarshal(b, &m); err != nil || strings.HasPrefix(m.GetErrorMessage(), "invalid") || seen[m.GetInferResponse().GetId()] {
			t.Fatalf("got %v, %v", &m, err)
		}
		seen[m.GetInferResponse().GetId()] = true
	}
	// A host that stalls may end the stream early, and must then say so.
	if want := map[bool]codes.Code{true: codes.OK, false: codes.Unavailable}[len(seen) == queries]; code != fmt.Sprint(int(want)) || len(seen) < 1024 {
		t.Errorf("%d were answered, and the status is %s", len(seen), code)
	}
	awaitIdle(t, d.Gateway)
}

func TestCallsThatBreakGRPCsRulesGetAStatus(t *testing.T) {
	const (
		infer, stream = pb.GRPCInferenceService_ModelInfer_FullMethodName, pb.GRPCInferenceService_ModelStreamInfer_FullMethodName
		live          = pb.GRPCInferenceService_ServerLive_FullMethodName
	)
	d, one := start(t, tiny.Options{}).Dispatchers[0], framed(0, message(""))
	for name, c := range map[string]struct {
		method  string
		body    []byte
		headers []string
		want    codes.Code
	}{
		"a good one":            {infer, one, []string{"Grpc-Timeout", "99999999H"}, codes.OK},
		"no such method":        {"/a/b", one, nil, codes.Unimplemented},
		"no such compression":   {infer, one, []string{"Grpc-Encoding", "zstd"}, codes.Unimplemented},
		"a bad timeout":         {infer, one, []string{"Grpc-Timeout", "5"}, codes.Internal},
		"no message":            {infer, nil, nil, codes.Internal},
		"two messages":          {infer, slices.Concat(one, one), nil, codes.Internal},
		"half a message":        {infer, one[:20], nil, codes.Internal},
		"half on a stream":      {stream, slices.Concat(one, one[:3]), nil, codes.Internal},
		"flagged, with no name": {infer, framed(1, message("")), nil, codes.Internal},
		"not what it is named":  {infer, framed(1, message("")), []string{"Grpc-Encoding", "gzip"}, codes.InvalidArgument},
		"an empty message":      {live, make([]byte, 5), nil, codes.OK},
		"two empty messages":    {live, make([]byte, 10), nil, codes.Internal},
	} {
		if _, code := callByHand(t, d, c.method, c.body, c.headers...); code != fmt.Sprint(int(c.want)) {
			t.Errorf("%s: the status is %q, want %v", name, code, c.want)
		}
	}
	awaitIdle(t, d.Gateway)
}

func TestAStatusKeepsAnyText(t *testing.T) {
	const id = "100% ünusual"
	service := dialGRPC(t, start(t, tiny.Options{}).Dispatchers[0], insecure.NewCredentials())
	_, _ = service.ModelInfer(t.Context(), message(id)) // it spends the ID, whatever it gets
	if _, err := service.ModelInfer(t.Context(), message(id)); !strings.Contains(status.Convert(err).Message(), `query "`+id+`"`) {
		t.Errorf("got %v", err)
	}
}

func TestRESTByHTTP2(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Generate(dir, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	creds, _ := auth.Load(dir, node.Client)
	transport := &http.Transport{TLSClientConfig: creds.ClientTLS(node.Dispatcher), Protocols: new(http.Protocols)}
	transport.Protocols.SetHTTP2(true)
	defer transport.CloseIdleConnections()
	d := start(t, tiny.Options{Credentials: dir}).Dispatchers[0]
	for _, c := range []struct{ path, body, want string }{
		{inferPath, body("a", 0), scores}, {inferPath, body("a", 0), "duplicate ID"}, {inferPath, strings.Repeat(" ", 1<<20) + body("b", 0), scores},
		{"/v2//health/live", "", "true"}, {"/nothing", "a body that isn't read", "not found"},
	} {
		if code, text := fetch(t, &http.Client{Transport: transport}, "https://"+d.HTTP+c.path, c.body, "Authorization", "Bearer "+creds.Token()); !strings.Contains(text, c.want) {
			t.Errorf("%s: got %d %s, want %s", c.path, code, text, c.want)
		}
	}
	awaitIdle(t, d.Gateway)
}
