package gateway_test

import (
	"bytes"
	"compress/gzip"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

const (
	inferPath = "/v2/models/ranker/infer"
	shopper   = `{"name":"shopper","datatype":"UINT64","shape":[1],"data":[42]}`
	products  = `{"name":"products","datatype":"INT32","shape":[1,3],"data":[[1,2,3]]}`
	// The scores of those products, from docs/model.md.
	scores = `[-0.910400390625,-0.799560546875,-0.8623046875]`
)

func body(id string, timeout time.Duration, inputs ...string) string {
	if inputs == nil {
		inputs = []string{shopper, products}
	}
	return fmt.Sprintf(`{"id":%q,"parameters":{"timeout":%d},"inputs":[%s]}`, id, timeout.Microseconds(), strings.Join(inputs, ","))
}

func fetchOnce(t *testing.T, c *http.Client, url, body string, headers ...string) (int, string) {
	t.Helper()
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	r, _ := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response, err := inWorldOf(t, c).Do(r)
	if err != nil {
		return 0, err.Error()
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(text)
}

func expect(t *testing.T, d tiny.Dispatcher, path, body string, code int, text string, headers ...string) {
	t.Helper()
	if gotCode, got := fetch(t, http.DefaultClient, "http://"+d.HTTP+path, body, headers...); gotCode != code || !strings.Contains(got, text) {
		t.Errorf("%s %.200s: got %d %s, want %d with %s", path, body, gotCode, got, code, text)
	}
}

func dialGRPC(t testing.TB, d tiny.Dispatcher, creds credentials.TransportCredentials) pb.GRPCInferenceServiceClient {
	conn, err := bubble.NewChannel(t, d.GRPC, grpc.WithTransportCredentials(creds), skippingAfterAStall(t))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return pb.NewGRPCInferenceServiceClient(conn)
}

func message(id string) *pb.ModelInferRequest {
	return &pb.ModelInferRequest{ModelName: gateway.Model, Id: id, Inputs: []*pb.ModelInferRequest_InferInputTensor{
		{Name: "shopper", Datatype: "INT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Int64Contents: []int64{42}}},
		{Name: "products", Datatype: "UINT64", Shape: []int64{1}, Contents: &pb.InferTensorContents{Uint64Contents: []uint64{1}}},
	}}
}

func compressed(text string) string {
	var b bytes.Buffer
	w, _ := gzip.NewWriterLevel(&b, gzip.BestSpeed)
	_, _ = io.WriteString(w, text)
	_ = w.Close()
	return b.String()
}

func TestREST(t *testing.T) {
	c := start(t, tiny.Options{})
	d := c.Dispatchers[0]
	expect(t, d, inferPath, body("a", 0), 200, scores)
	expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, `duplicate ID: query \"a\"`)
	expect(t, d, "/v2/models/ranker/versions/1/infer", compressed(body("", 0)), 200, scores, "Content-Encoding", "gzip")
	head := body("", 0, shopper, `{"name":"products","datatype":"UINT32","shape":[1],"parameters":{"binary_data_size":4}}`)
	expect(t, d, inferPath, head+"\x02\x00\x00\x00", 200, "[-0.799560546875]", oip.LengthHeader, fmt.Sprint(len(head)))
	expect(t, d, "/v2/health/ready", "", 200, "true")
	expect(t, d, "/v2/models/ranker", "", 200, `{"name":"products","datatype":"UINT64","shape":[-1]}`)
	expect(t, d, "/v2/models/ranker/config", "", 200, `"TYPE_FP32"`)
	expect(t, d, "/v2/models/other/infer", body("", 0), 404, "ranker")

	var explained string
	for _, d := range c.Dispatchers {
		_, text := fetch(t, http.DefaultClient, "http://"+d.HTTP+gateway.ExplainPath+"?id=a", "")
		explained += text
	}
	if !strings.Contains(explained, `"machine":"worker-`) {
		t.Errorf("no dispatcher explains the query: %s", explained)
	}
}

func TestBadRequestsAreNamedAndSpendNoID(t *testing.T) {
	d := start(t, tiny.Options{Features: 2}).Dispatchers[0]
	features := `{"name":"features","datatype":"FP64","shape":[3,2],"data":[[1,2],[3,4],[5,null]]}`
	many := `{"name":"products","datatype":"INT64","shape":[10001],"data":[1` + strings.Repeat(",1", 10_000) + `]}`
	for text, request := range map[string]string{
		"isn't JSON":       "{",
		"both needed":      body("a", 0, shopper),
		"given twice":      body("a", 0, shopper, shopper),
		"no input":         body("a", 0, strings.Replace(shopper, "shopper", "user", 1)),
		"negative":         body("a", 0, shopper, strings.Replace(products, ",2,", ",-2,", 1), features),
		"shape [3 2]":      body("a", 0),
		"a row for each":   body("a", 0, shopper, products, strings.Replace(features, "3,2", "2,3", 1)),
		"deadline must be": body("a", 2*time.Minute, shopper, products, features),
		"has 257":          body(strings.Repeat("a", 257), 0, shopper, products, features),
		"has 10001":        body("a", 0, shopper, many, `{"name":"features","datatype":"FP32","shape":[10001,2],"data":[1`+strings.Repeat(",1", 20_001)+`]}`),
	} {
		expect(t, d, inferPath, request, 400, text)
	}
	huge := strings.Repeat(" ", gateway.MaxBodyBytes+1)
	expect(t, d, inferPath, huge, 413, "may have", "Expect", "100-continue")
	expect(t, d, inferPath, compressed(huge), 413, "may have", "Content-Encoding", "gzip")
	expect(t, d, inferPath, body("a", 0, shopper, products, features), 200, `[0.59765625,-1.240966796875,`) // as docs/model.md has it
	tiny.Eventually(t, "nothing is held", func() bool { open, held := d.Gateway.Load(); return open == 0 && held == 0 })
}

func TestARefusalIsTheOnlyResponse(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{BatchTime: 10 * time.Second})
		if code, text := fetch(t, http.DefaultClient, "http://"+c.Dispatchers[0].HTTP+inferPath, body("a", 2*time.Second)); code != 429 && code != 504 {
			t.Errorf("got %d %s, want a refusal", code, text)
		}
		expect(t, c.Dispatchers[1], inferPath, body("a", 2*time.Second), 409, "duplicate")
	})
}

func TestRacingCopiesGetOneResponse(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		for id := range 30 {
			var wg sync.WaitGroup
			got := make([]int, 4)
			for i := range got {
				wg.Go(func() {
					got[i], _ = fetch(t, http.DefaultClient, "http://"+c.Dispatchers[i%2].HTTP+inferPath, body(fmt.Sprint(id), 0))
				})
			}
			wg.Wait()
			slices.Sort(got)
			if !slices.Equal(got, []int{200, 409, 409, 409}) {
				t.Fatalf("four copies got %v", got)
			}
		}
	})
}

func TestNoResponseWithoutRegistrarsAndARetryWorks(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		d := c.Dispatchers[0]
		c.Registrars[0].Kill()
		thaw := c.Registrars[1].Freeze(t)
		expect(t, d, inferPath, body("a", 0), 503, "registrars")
		thaw()
		tiny.Eventually(t, "the retry is answered", func() bool {
			code, _ := fetch(t, http.DefaultClient, "http://"+d.HTTP+inferPath, body("a", 0))
			return code == 200
		})
	})
}

func TestGRPC(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{})
		service := dialGRPC(t, c.Dispatchers[0], insecure.NewCredentials())
		r, err := service.ModelInfer(t.Context(), message("a"))
		if err != nil || math.Float32frombits(binary.LittleEndian.Uint32(r.GetRawOutputContents()[0])) != -0.910400390625 {
			t.Fatalf("got %v, %v", r, err)
		}
		expect(t, c.Dispatchers[1], inferPath, body("a", 0), 409, "duplicate")
		if _, err := service.ModelInfer(t.Context(), message("a")); status.Code(err) != codes.AlreadyExists {
			t.Errorf("a second copy got %v", err)
		}
		stream, _ := service.ModelStreamInfer(t.Context())
		for _, id := range []string{"a", "b"} {
			_ = stream.Send(message(id))
		}
		_ = stream.CloseSend()
		got := map[string]string{}
		for r, err := stream.Recv(); err == nil; r, err = stream.Recv() {
			got[r.GetInferResponse().GetId()] = r.GetErrorMessage()
		}
		if len(got) != 2 || got["a"] != `duplicate ID: query "a"` || got["b"] != "" {
			t.Errorf("the stream gave %q", got)
		}
	})
}

func TestStopAnswersWhatIsOpen(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		d := start(t, tiny.Options{BatchTime: 300 * time.Millisecond}).Dispatchers[0]
		stream, _ := dialGRPC(t, d, insecure.NewCredentials()).ModelStreamInfer(t.Context())
		_ = stream.Send(message("a"))
		var wg sync.WaitGroup
		defer wg.Wait()
		wg.Go(func() { expect(t, d, inferPath, body("b", 0), 200, scores) })
		tiny.Eventually(t, "both are open", func() bool { open, _ := d.Gateway.Load(); return open == 2 })
		time.Sleep(50 * time.Millisecond) // for their verdicts
		wg.Add(1)
		d.Post(func() { d.Gateway.Stop(wg.Done) })
		if r, err := stream.Recv(); err != nil || r.GetErrorMessage() != "" {
			t.Errorf("the open query got %v, %v", r, err)
		}
		if _, err := stream.Recv(); status.Code(err) != codes.Unavailable {
			t.Errorf("the stream ended with %v", err)
		}
	})
}

func TestOffLoopbackNeedsTLSAndTheToken(t *testing.T) {
	dir := t.TempDir()
	if err := auth.Generate(dir, "127.0.0.1"); err != nil {
		t.Fatal(err)
	}
	ca, _ := os.ReadFile(filepath.Join(dir, auth.CAFile))
	creds, _ := auth.Load(dir, node.Client)
	config := &tls.Config{RootCAs: x509.NewCertPool()}
	config.RootCAs.AppendCertsFromPEM(ca)
	d := start(t, tiny.Options{Credentials: dir}).Dispatchers[0]
	https, service := &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone()}}, dialGRPC(t, d, credentials.NewTLS(config))

	expect(t, d, inferPath, body("", 0), 400, "HTTPS")
	for token, want := range map[string]struct {
		http int
		grpc codes.Code
	}{"": {401, codes.Unauthenticated}, "Bearer wrong": {401, codes.Unauthenticated}, "Bearer " + creds.Token(): {200, codes.OK}} {
		for path, request := range map[string]string{inferPath: body("", 0), gateway.ExplainPath + "?id=a": ""} {
			if code, text := fetch(t, https, "https://"+d.HTTP+path, request, "Authorization", token); code != want.http {
				t.Errorf("%s with %q: got %d %s", path, token, code, text)
			}
		}
		if _, err := service.ModelInfer(metadata.AppendToOutgoingContext(t.Context(), "authorization", token), message("")); status.Code(err) != want.grpc {
			t.Errorf("gRPC with %q: got %v", token, err)
		}
	}
	if code, text := fetch(t, https, "https://"+d.HTTP+"/v2/health/ready", ""); code != 200 {
		t.Errorf("a probe without a token got %d %s", code, text)
	}
}
