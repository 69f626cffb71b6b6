package oipbackend_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	pb "larkspur/internal/serve/oip/inference"
	"larkspur/lab/mockmodel"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// tagger is a model whose outputs are its inputs, with each title after the query's locale.
type tagger struct {
	textOnly bool
	locales  bool // a query has any number of them
}

var taggerMetadata = oip.Metadata{
	Name: "tagger", Versions: []string{"3"}, Platform: "test",
	Inputs: []tensor.Spec{
		{Name: "title", Datatype: tensor.Bytes, Shape: []int64{-1}}, {Name: "ids", Datatype: tensor.Int16, Shape: []int64{-1, -1}},
		{Name: "locale", Datatype: tensor.Bytes, Shape: []int64{}},
	},
	Outputs: []tensor.Spec{{Name: "label", Datatype: tensor.Bytes, Shape: []int64{-1}}, {Name: "echo", Datatype: tensor.Int16, Shape: []int64{-1, -1}}},
}

func tag(inputs []oip.Tensor, wanted []string) (outputs []oip.Tensor) {
	titles, _ := client.Values[string](inputs, "title")
	locale, _ := client.Values[string](inputs, "locale")
	for i := range titles {
		titles[i] = strings.Join(locale, "") + titles[i]
	}
	echo := *tensor.Find(inputs, "ids")
	echo.Name = "echo"
	all := []oip.Tensor{client.NewTensor("label", titles, len(titles)), echo}
	for _, name := range wanted {
		outputs = append(outputs, *tensor.Find(all, name))
	}
	if len(wanted) == 0 {
		return all
	}
	return outputs
}

func (s *tagger) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	switch request, err := oip.ReadRequest(r.Header, body); {
	case r.URL.Path == "/v2" && !s.textOnly:
		_, _ = io.WriteString(w, `{"extensions": ["binary_tensor_data", "model_configuration"]}`)
	case strings.HasSuffix(r.URL.Path, "/config"):
		_, _ = io.WriteString(w, `{"max_batch_size": 64, "input": [{"name": "ids", "optional": false}, {"name": "locale", "optional": true}]}`)
	case r.Method == http.MethodGet:
		m := taggerMetadata
		m.Inputs = slices.Clone(m.Inputs)
		if s.locales {
			m.Inputs[2].Shape = []int64{-1}
		}
		_ = json.NewEncoder(w).Encode(m)
	case err != nil || bytes.Contains(body, []byte("poison")):
		http.Error(w, "no such title", http.StatusBadRequest)
	default:
		_, _ = w.Write((&oip.Response{Version: "3", Outputs: tag(request.Inputs, request.Outputs)}).Write(w.Header(), request.Binary))
	}
}

func titles(random *rand.Rand, rows int) *oip.Request {
	width := 1 + random.IntN(2)
	words, ids := make([]string, rows), make([]int16, rows*width)
	for i := range words {
		words[i] = strings.Repeat(fmt.Sprint(`"é{`, random.Int()), random.IntN(3))
	}
	for i := range ids {
		ids[i] = int16(random.Int())
	}
	return &oip.Request{
		Model: "tagger", Outputs: [][]string{nil, {"echo", "label"}, {"label"}}[random.IntN(3)],
		Inputs: []oip.Tensor{
			client.NewTensor("title", words, rows), client.NewTensor("ids", ids, rows, width),
			client.NewTensor("locale", []string{[]string{"de", "fr"}[random.IntN(2)]}),
		},
	}
}

type asker func(*oip.Request) ([]oip.Tensor, error)

// taggerPool returns every way to send a query to a cluster of two taggers.
func taggerPool(t *testing.T, s *tagger) (*tiny.Cluster, map[string]asker) {
	cluster, server := tiny.Start(t, tiny.Options{RealModel: true, Deadline: patience}), mockmodel.Serve(t, s)
	cluster.AddServer(server.URL + "/v2/models/tagger?per_row=*")
	cluster.AddServer(server.URL + "/v2/models/tagger?per_row=*")
	d := cluster.Dispatchers[0]
	native := dial(t, d.Addr, patience)
	proxyREST, proxyGRPC := cluster.AddProxy()
	ways := map[string]asker{
		"Go": func(r *oip.Request) ([]oip.Tensor, error) {
			result, err := native.Score(t.Context(), client.Query{Model: r.Model, Inputs: r.Inputs, Outputs: r.Outputs})
			return result.Outputs, err
		},
		"JSON": byREST(t, d.HTTP, false), "binary": byREST(t, d.HTTP, true), "proxy REST": byREST(t, proxyREST, true),
		"gRPC": byGRPC(t, d.GRPC, false), "stream": byGRPC(t, d.GRPC, true), "proxy gRPC": byGRPC(t, proxyGRPC, false),
	}
	for name, ask := range ways {
		r := titles(rand.New(rand.NewPCG(0, 0)), 1)
		if s.locales {
			r.Inputs[2].Shape = []int64{1}
		}
		tiny.Eventually(t, name+" is answered", func() bool { _, err := ask(r); return err == nil })
	}
	return cluster, ways
}

func byREST(t *testing.T, addr string, binary bool) asker {
	return func(r *oip.Request) ([]oip.Tensor, error) {
		header, sent := http.Header{}, *r
		sent.Binary = binary
		request, _ := http.NewRequest(http.MethodPost, "http://"+addr+"/v2/models/"+r.Model+"/infer", bytes.NewReader(sent.Write(header)))
		request.Header = header
		response, err := bubble.HTTP(t).Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		if response.StatusCode != http.StatusOK {
			return nil, errors.New(strings.ReplaceAll(string(body), `\"`, `"`))
		}
		return outputsOf(oip.ReadResponse(response.Header, body))
	}
}

func outputsOf(r *oip.Response, err error) ([]oip.Tensor, error) {
	if err != nil {
		return nil, err
	} else if r.Model != "tagger" || r.Version != "3" {
		return nil, fmt.Errorf("the answer names %s/%s", r.Model, r.Version)
	}
	return r.Outputs, nil
}

func callGRPC(t testing.TB, addr string, streamed bool) func(*pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
	service := dialGRPC(t, addr)
	return func(r *pb.ModelInferRequest) (*pb.ModelInferResponse, error) {
		if !streamed {
			return service.ModelInfer(t.Context(), r)
		}
		stream, err := service.ModelStreamInfer(t.Context())
		if err != nil {
			return nil, err
		}
		_, _ = stream.Send(r), stream.CloseSend() // Recv has their errors
		answer, err := stream.Recv()
		if text := answer.GetErrorMessage(); text != "" {
			err = errors.New(text)
		}
		return answer.GetInferResponse(), err
	}
}

func byGRPC(t *testing.T, addr string, streamed bool) asker {
	call := callGRPC(t, addr, streamed)
	return func(r *oip.Request) ([]oip.Tensor, error) {
		answer, err := call(r.Proto())
		if err != nil {
			return nil, err
		}
		return outputsOf(oip.ResponseFromProto(answer))
	}
}

func TestOwnTensorsPassUnchangedByEveryProtocol(t *testing.T) {
	t.Parallel()
	for _, textOnly := range []bool{false, true} {
		runInVirtualTime(t, fmt.Sprint("textOnly=", textOnly), func(t *testing.T) {
			_, ways := taggerPool(t, &tagger{textOnly: textOnly})
			var wg sync.WaitGroup
			for name, ask := range ways {
				random := rand.New(rand.NewPCG(1, uint64(len(name))))
				for _, rows := range []int{1, 1, 2, 3, 7, 7, 15, 15, 450} { // the last is split, and the others share batches
					r := titles(random, rows)
					wg.Go(func() {
						if got, err := ask(r); err != nil || !reflect.DeepEqual(got, tag(r.Inputs, r.Outputs)) {
							t.Errorf("%s, %d rows: got %.200s, %v", name, rows, fmt.Sprint(got), err)
						}
					})
				}
			}
			wg.Wait()

			r := titles(rand.New(rand.NewPCG(2, 2)), 1)
			r.Inputs = r.Inputs[:2]
			if textOnly { // only the configuration says that the locale is optional
				r.Inputs = append(r.Inputs, client.NewTensor("locale", []string{""}))
			}
			r.Inputs[0], r.Outputs = client.NewTensor("title", []string{"\xff\x00"}, 1), nil
			got, err := ways["binary"](r)
			if textOnly != (err != nil) || (textOnly && !strings.Contains(err.Error(), "UTF-8")) || (!textOnly && !reflect.DeepEqual(got, tag(r.Inputs, nil))) {
				t.Errorf("bytes that aren't text: got %v, %v", got, err)
			}
		})
	}
}

func TestAListForTheWholeQueryArrivesWholeAtAnyLength(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		_, ways := taggerPool(t, &tagger{textOnly: true, locales: true})
		var wg sync.WaitGroup
		for name, ask := range ways {
			random := rand.New(rand.NewPCG(3, uint64(len(name))))
			for _, size := range [][2]int{{1, 1}, {1, 1}, {3, 3}, {3, 3}, {3, 0}, {7, 2}, {1, 4}, {250, 250}, {450, 3}} {
				r, locales := titles(random, size[0]), make([]string, size[1])
				for i := range locales {
					locales[i] = fmt.Sprint(random.IntN(10))
				}
				r.Inputs[2] = client.NewTensor("locale", locales, len(locales))
				wg.Go(func() {
					if got, err := ask(r); err != nil || !reflect.DeepEqual(got, tag(r.Inputs, r.Outputs)) {
						t.Errorf("%s, %d rows and %d locales: got %.200s, %v", name, size[0], size[1], fmt.Sprint(got), err)
					}
				})
			}
		}
		wg.Wait()
	})
}

func TestBadTensorsGetTheirCauseByEveryProtocol(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		_, ways := taggerPool(t, new(tagger))
		for cause, spoil := range map[string]func(*oip.Request){
			`input "ids" must be INT16, and is INT32`:          func(r *oip.Request) { r.Inputs[1] = client.NewTensor("ids", []int32{1, 2}, 2, 1) },
			`input "ids" must have shape [-1 -1], and has [2]`: func(r *oip.Request) { r.Inputs[1] = client.NewTensor("ids", []int16{1, 2}, 2) },
			`input "title" is missing`:                         func(r *oip.Request) { r.Inputs = r.Inputs[1:] },
			`there is no output "scores"`:                      func(r *oip.Request) { r.Outputs = []string{"scores"} },
			"no such title":                                    func(r *oip.Request) { r.Inputs[0] = client.NewTensor("title", []string{"a", "poison"}, 2) },
			"1 to 10000 products, and this one has 0":          func(r *oip.Request) { *r = *titles(rand.New(rand.NewPCG(1, 1)), 0) },
		} {
			for name, ask := range ways {
				r := titles(rand.New(rand.NewPCG(1, 1)), 2)
				spoil(r)
				outcome := "invalid"
				if cause == "no such title" { // the model's word, which no control can confirm, since it takes no floating-point input
					outcome = "model error"
				}
				if _, err := ask(r); err == nil || !strings.Contains(err.Error(), cause) || !strings.Contains(err.Error(), outcome) {
					t.Errorf("%s: got %v, want %s", name, err, cause)
				}
			}
		}
	})
}

func TestMetadataIsTheServersOwn(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		cluster, _ := taggerPool(t, new(tagger))
		d := cluster.Dispatchers[0]
		response, err := bubble.HTTP(t).Get("http://" + d.HTTP + "/v2/models/tagger/versions/3")
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		got, _ := io.ReadAll(response.Body)
		if want, _ := json.Marshal(taggerMetadata); !bytes.Equal(bytes.TrimSpace(got), want) {
			t.Errorf("REST: got %s, want %s", got, want)
		}
		service := dialGRPC(t, d.GRPC)
		if m, err := service.ModelMetadata(t.Context(), &pb.ModelMetadataRequest{Name: "tagger"}); err != nil || !reflect.DeepEqual(oip.MetadataFromProto(m), taggerMetadata) {
			t.Errorf("gRPC: got %v, %v", m, err)
		}
		if c, err := service.ModelConfig(t.Context(), &pb.ModelConfigRequest{Name: "tagger"}); err != nil || c.GetConfig().GetMaxBatchSize() != 64 || !c.GetConfig().GetInput()[1].GetOptional() {
			t.Errorf("the configuration: got %v, %v", c, err)
		}
	})
}

func TestOneModelTakesRankingQueriesAndItsOwnTensors(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		p := newPool(t, habits{Precision: wire.FP64, Binary: true}).serving("1")
		own := client.Query{Inputs: []client.Tensor{client.NewTensor("features", []float64{0.1, 0, 0.2, 0}, 2, mockmodel.Features)}}
		var wg sync.WaitGroup
		for i := range 20 { // all at once, so that batches hold both kinds
			wg.Go(func() {
				q := []client.Query{own, query(0.1, 0.2)}[i%2]
				r, err := p.client.Score(t.Context(), q)
				if err == nil && len(q.Inputs) > 0 {
					r.Scores64, err = client.Values[float64](r.Outputs, "scores")
				}
				if err != nil || !sameBits(r.Scores64, []float64{0.1, 0.2}) {
					t.Errorf("query %d got %v, %v", i, r, err)
				}
			})
		}
		wg.Wait()
	})
}
