package oipbackend_test

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"larkspur/client"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// hasher is a model whose score for a row is a hash of that row, of its request bytes, and of every parameter with its type.
// Its response quotes the parameters that it got, and has two more that tell of all the call's rows.
type hasher struct {
	pb.UnimplementedGRPCInferenceServiceServer
	inputs   []tensor.Spec
	textOnly bool
	silent   bool         // its responses have no parameters
	merged   atomic.Int64 // calls that held several shoppers' rows
}

// What the hasher says of the whole call.
const rowsSaid, productsSaid = "rows", "products"

func spec(name string, d tensor.Datatype, shape ...int64) tensor.Spec {
	return tensor.Spec{Name: name, Datatype: d, Shape: shape}
}

func newHasher(more ...tensor.Spec) *hasher {
	return &hasher{inputs: append([]tensor.Spec{spec("shopper", tensor.Uint64, -1), spec("products", tensor.Uint64, -1)}, more...)}
}

// entries returns the request bytes that a call holds, in any of the forms that a model may declare.
func entries(r *oip.Request) [][]byte {
	switch t := tensor.Find(r.Inputs, "request_bytes"); {
	case t == nil || len(t.Raw) == 0:
		return [][]byte{nil}
	case t.Datatype == tensor.Bytes:
		return slices.Collect(t.Strings())
	default:
		return slices.Collect(slices.Chunk(t.Raw, int(t.Shape[len(t.Shape)-1])))
	}
}

func (h *hasher) answer(r *oip.Request) *oip.Response {
	shoppers, _ := client.Values[uint64](r.Inputs, "shopper")
	products, _ := client.Values[uint64](r.Inputs, "products")
	if slices.Min(shoppers) != slices.Max(shoppers) && slices.Min(shoppers) > 1 { // the probe's are 0 and 1
		h.merged.Add(1)
	}
	onProducts := tensor.Find(r.Inputs, "products").Parameters
	options := xxhash.Sum64String(fmt.Sprintf("%#v %#v %#v", r.Parameters, onProducts, r.OutputParameters["scores"]))
	var histories []uint64
	for _, entry := range entries(r) {
		histories = append(histories, xxhash.Sum64(entry))
	}
	index, _ := client.Values[int32](r.Inputs, "request_index")
	scores := make([]float32, len(products))
	for row, product := range products {
		entry := min(row, len(histories)-1)
		if index != nil && len(histories) > 1 {
			entry = int(index[row])
		}
		const odd = 0x9e3779b97f4a7c15
		scores[row] = float32((((options*odd+histories[entry])*odd+shoppers[min(row, len(shoppers)-1)])*odd + product) * odd >> 40)
	}
	output := client.NewTensor("scores", scores, len(scores))
	if h.silent {
		return &oip.Response{Version: "1", Outputs: []oip.Tensor{output}}
	}
	rows, _ := tensor.NewParameter(rowsSaid, len(products))
	ofCall := []oip.Parameter{rows, {Name: productsSaid, Value: fmt.Sprint(products[0], products[len(products)-1])}}
	output.Parameters, _ = tensor.NewParameters(slices.Concat(slices.Collect(onProducts.All()), ofCall, []oip.Parameter{{Name: "content_type", Value: "np"}})...)
	return &oip.Response{Version: "1", Parameters: append(slices.Collect(r.Parameters.All()), ofCall...), Outputs: []oip.Tensor{output}}
}

func (h *hasher) metadata() oip.Metadata {
	return oip.Metadata{Name: "hasher", Inputs: h.inputs, Outputs: []tensor.Spec{spec("scores", tensor.Float32, -1)}}
}

func (h *hasher) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	switch request, err := oip.ReadRequest(r.Header, body); {
	case r.URL.Path == "/v2" && !h.textOnly:
		_, _ = io.WriteString(w, `{"extensions": ["binary_tensor_data"]}`)
	case r.Method == http.MethodGet:
		_ = json.NewEncoder(w).Encode(h.metadata())
	case err != nil || request.Timeout != 0 || request.LeastScored != 0 || request.Shopper != "" || bytes.Contains(body, []byte("trace_id")):
		http.Error(w, "it got a parameter that isn't for it", http.StatusBadRequest)
	default:
		_, _ = w.Write(h.answer(request).Write(w.Header(), request.Binary))
	}
}

func (*hasher) ServerMetadata(context.Context, *pb.ServerMetadataRequest) (*pb.ServerMetadataResponse, error) {
	return new(pb.ServerMetadataResponse), nil
}

func (*hasher) ModelReady(context.Context, *pb.ModelReadyRequest) (*pb.ModelReadyResponse, error) {
	return &pb.ModelReadyResponse{Ready: true}, nil
}

func (h *hasher) ModelMetadata(context.Context, *pb.ModelMetadataRequest) (*pb.ModelMetadataResponse, error) {
	describe := func(specs []tensor.Spec) (list []*pb.ModelMetadataResponse_TensorMetadata) {
		for _, t := range specs {
			list = append(list, &pb.ModelMetadataResponse_TensorMetadata{Name: t.Name, Datatype: string(t.Datatype), Shape: t.Shape})
		}
		return list
	}
	return &pb.ModelMetadataResponse{Name: "hasher", Inputs: describe(h.inputs), Outputs: describe(h.metadata().Outputs)}, nil
}

func (h *hasher) ModelInfer(_ context.Context, message *pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
	encoded, _ := proto.Marshal(message)
	request, err := oip.ReadProto(encoded)
	if err != nil {
		return nil, err
	}
	answer := new(pb.ModelInferResponse)
	return answer, proto.Unmarshal(h.answer(request).AppendProto(nil, true), answer)
}

// serve starts the model's server, and returns its URL.
func (h *hasher) serve(t testing.TB, byGRPC bool) string {
	if !byGRPC {
		return mockmodel.Serve(t, h).URL + "/v2/models/hasher"
	}
	listener, err := bubble.Listen(t, "")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.MaxRecvMsgSize(64 << 20))
	pb.RegisterGRPCInferenceServiceServer(server, h)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return "grpc://" + listener.Addr().String() + "/v2/models/hasher"
}

// way sends a request through the cluster, and returns the model's part of the answer.
type way func(*oip.Request) (tensor.Answer, error)

// everyWay starts two workers for a model's URL, and returns every interface, once each has answered the request.
func everyWay(t testing.TB, url string, first *oip.Request) map[string]way {
	return everyWayOf(t, url, first, patience)
}

func everyWayOf(t testing.TB, url string, first *oip.Request, deadline time.Duration, curve ...catalog.Point) map[string]way {
	cluster := tiny.Start(t, tiny.Options{RealModel: true, Deadline: deadline, ServerCurve: curve})
	cluster.AddServer(url)
	cluster.AddServer(url)
	d, other := cluster.Dispatchers[0], cluster.Dispatchers[1]
	native := dial(t, d.Addr, 10*tiny.Deadline)
	proxyREST, proxyGRPC := cluster.AddProxy()
	ways := map[string]way{
		"Go": goWay(t, native), "JSON": restWay(t, d.HTTP, false), "binary": restWay(t, other.HTTP, true), "proxy REST": restWay(t, proxyREST, false),
		"gRPC": grpcWay(t, d.GRPC, false), "stream": grpcWay(t, other.GRPC, true), "proxy gRPC": grpcWay(t, proxyGRPC, false),
	}
	for name, ask := range ways {
		tiny.Eventually(t, name+" is answered", func() bool { _, err := ask(first); return err == nil })
	}
	return ways
}

func goWay(t testing.TB, native *client.Client) way {
	return func(r *oip.Request) (tensor.Answer, error) {
		q := client.Query{Parameters: r.Parameters, Deadline: r.Timeout, LeastScored: r.LeastScored}
		if r.Model != "ranker" {
			q.Inputs, q.Outputs, q.OutputParameters = r.Inputs, r.Outputs, r.OutputParameters
			result, err := native.Score(t.Context(), q)
			return tensor.Answer{Parameters: withCount(&q, &result), Outputs: result.Outputs}, err
		}
		shopper, _ := client.Values[uint64](r.Inputs, "shopper")
		q.Products, _ = client.Values[uint64](r.Inputs, "products")
		q.Shopper, q.RequestBytes = shopper[0], entries(r)[0]
		result, err := native.Score(t.Context(), q)
		scores := client.NewTensor("scores", result.Scores, len(result.Scores))
		scores.Parameters = result.ScoreParameters
		return tensor.Answer{Parameters: withCount(&q, &result), Outputs: []oip.Tensor{scores}}, err
	}
}

// withCount returns a result's parameters as a stock client would get them.
func withCount(q *client.Query, result *client.Result) tensor.Parameters {
	if q.LeastScored == 0 {
		return result.Parameters
	}
	count, _ := tensor.NewParameter("scored_products", result.Scored)
	all, _ := tensor.NewParameters(append(slices.Collect(result.Parameters.All()), count)...)
	return all
}

// modelsPart leaves out the cluster's own parameters, which must all be there.
func modelsPart(r *oip.Response, err error) (a tensor.Answer, _ error) {
	if err != nil {
		return a, err
	}
	models := slices.DeleteFunc(slices.Clone(r.Parameters), func(p oip.Parameter) bool {
		return p.Name == "dispatcher" || p.Name == "scored_by" || p.Name == "config_version"
	})
	if len(r.Parameters) != len(models)+3 {
		return a, fmt.Errorf("the answer has the parameters %v", r.Parameters)
	}
	a.Outputs = r.Outputs
	a.Parameters, err = tensor.NewParameters(models...)
	return a, err
}

// dressed returns the request with parameters that mustn't reach the model, or keep it from sharing a call.
func dressed(r *oip.Request) *oip.Request {
	sent := *r
	list := append(slices.Collect(r.Parameters.All()), oip.Parameter{Name: "trace_id", Value: fmt.Sprintf("%p", r)}, oip.Parameter{Name: "shopper", Value: "s"})
	sent.Parameters, _ = tensor.NewParameters(list...)
	sent.Timeout = cmp.Or(r.Timeout, 10*tiny.Deadline)
	return &sent
}

func restWay(t testing.TB, addr string, binary bool) way {
	return func(r *oip.Request) (tensor.Answer, error) {
		header, sent := http.Header{}, dressed(r)
		sent.Binary = binary
		request, _ := http.NewRequest(http.MethodPost, "http://"+addr+"/v2/models/"+r.Model+"/infer", bytes.NewReader(sent.Write(header)))
		request.Header = header
		response, err := bubble.HTTP(t).Do(request)
		if err != nil {
			return tensor.Answer{}, err
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return tensor.Answer{}, errors.New(strings.ReplaceAll(string(body), `\"`, `"`))
		}
		return modelsPart(oip.ReadResponse(response.Header, body))
	}
}

func grpcWay(t testing.TB, addr string, streamed bool) way {
	call := callGRPC(t, addr, streamed)
	return func(r *oip.Request) (tensor.Answer, error) {
		answer, err := call(dressed(r).Proto())
		if err != nil {
			return tensor.Answer{}, err
		}
		return modelsPart(oip.ResponseFromProto(answer))
	}
}
