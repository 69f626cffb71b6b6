package oipbackend_test

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/lab/tiny"
	"larkspur/lab/virtual/bubble"
)

// refusing makes a server answer 400 to the calls for which bad holds.
func (s script) refusing(bad func(in []oip.Tensor) bool) script {
	s.before = func(w http.ResponseWriter, r *http.Request, in []oip.Tensor) bool {
		refuses := r.Method == http.MethodPost && bad(in)
		if refuses {
			w.WriteHeader(http.StatusBadRequest)
		}
		return refuses
	}
	return s
}

func TestARequestThatLooksLikeARankingQueryGetsTheAnswerOfADirectCall(t *testing.T) {
	t.Parallel()
	ids := func(shopper ...int) []oip.Tensor {
		return []oip.Tensor{client.NewTensor("shopper", []int64{5}, shopper...), client.NewTensor("products", []int64{1001, 1002}, 2), features(1, 2)}
	}
	boosting := script{name: "ranker", version: "1", model: func(in []oip.Tensor) []oip.Tensor {
		values := firsts(in)
		if products := tensor.Find(in, "products"); products != nil && products.Bits(0, 8) == 1001 {
			values[0] += 10
		}
		return scoresOf(values)
	}}
	signedOnly := boosting.refusing(func(in []oip.Tensor) bool {
		products := tensor.Find(in, "products")
		return products != nil && products.Datatype != oip.Int64
	})
	declaring := func(shopper ...int64) script {
		s := boosting
		s.inputs = []tensor.Spec{declare("shopper", oip.Int64, shopper...), declare("products", oip.Int64, -1), declare("features", oip.Float32, -1, 2)}
		return s.refusing(func(in []oip.Tensor) bool { return in[0].Len() != 1 || len(in[0].Shape) != len(shopper) })
	}
	scalar := ids(1)
	scalar[0].Shape = []int64{}
	for name, c := range map[string]struct {
		script
		request []oip.Tensor
	}{
		"IDs that the probe doesn't know":      {boosting, ids(1)},
		"IDs of another type than the probe's": {signedOnly, ids(1)},
		"a scalar shopper":                     {declaring(), scalar},
		"one shopper in a free dimension":      {declaring(-1), ids(1)},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			f := newFront(t, serve(t, c.script).url)
			tiny.Eventually(t, "the gateway answers", func() bool { _, err := f.post("ranker", c.request...); return err == nil })
			got, err := f.post("ranker", c.request...)
			f.expect("the answer", c.model(c.request), got, err)
		})
	}
}

func TestAQueryWhosePartsDisagreeIsSentWhole(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(outputs []oip.Tensor) []oip.Tensor{
		"an encoding": func(outputs []oip.Tensor) []oip.Tensor {
			outputs[0].Parameters, _ = client.NewParameters(map[string]any{"content_type": "other"})
			return outputs
		},
		"a shape": func(outputs []oip.Tensor) []oip.Tensor {
			outputs[0].Shape = append(outputs[0].Shape, 1)
			return outputs
		},
		"another output": func(outputs []oip.Tensor) []oip.Tensor {
			outputs = append(outputs, outputs[0])
			outputs[1].Name = "more"
			return outputs
		},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			s := scaled(1)
			s.model = func(in []oip.Tensor) []oip.Tensor {
				if slices.Contains(firsts(in), 7899) {
					return change(scoresOf(firsts(in)))
				}
				return scoresOf(firsts(in))
			}
			f := newFront(t, serve(t, s).url+"?per_row=*").await(features(1, 1))
			got, err := f.own(features(7000, 900))
			f.expect("the answer", s.model([]oip.Tensor{features(7000, 900)}), got, err)
		})
	}
}

func TestScoredProductsIsNeverTheLengthOfAHistory(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		s := scaled(1)
		s.inputs = append(s.inputs, declare("history", oip.Int64, -1))
		f := newFront(t, serve(t, s).url)
		for history, counts := range map[int]bool{10: true, 300: false} {
			r := oip.Request{Inputs: []oip.Tensor{features(1, 20), client.NewTensor("history", make([]int64, history), history)}, LeastScored: 0.5}
			var body []byte
			tiny.Eventually(t, "the gateway answers", func() bool {
				response, err := bubble.HTTP(t).Post("http://"+f.cluster.Dispatchers[0].HTTP+"/v2/models/m/infer", "", strings.NewReader(string(r.Write(http.Header{}))))
				if err != nil {
					t.Fatal(err)
				}
				defer response.Body.Close()
				body, _ = io.ReadAll(response.Body)
				return response.StatusCode == http.StatusOK
			})
			if _, count, found := strings.Cut(string(body), `"scored_products":`); found != counts || (found && !strings.HasPrefix(count, "20}")) {
				t.Errorf("with a history of %d, the answer is %.200s", history, body)
			}
		}
	})
}

func TestAMachineThatTakesQueriesWholeGetsThemSoBesideOneThatDividesThem(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		var sliced [2]atomic.Bool
		var urls []string
		for i, settings := range []string{"?per_row=*", ""} {
			s := scaled(1).refusing(func(in []oip.Tensor) bool {
				sliced[i].CompareAndSwap(false, firsts(in)[0] >= 7000 && in[0].Rows() < 900)
				return false
			})
			s.version = strconv.Itoa(i)
			urls = append(urls, serve(t, s).url+settings)
		}
		f, versions := newFront(t, urls...).await(features(1, 1)), map[string]bool{}
		ask := func() {
			r, err := f.client.Score(t.Context(), client.Query{Inputs: []oip.Tensor{features(7000, 900)}})
			f.expect("the answer", scoresOf(firsts([]oip.Tensor{features(7000, 900)})), r.Outputs, err)
			versions[r.ModelVersion] = true
		}
		tiny.Eventually(t, "both answer", func() bool { ask(); return len(versions) == 2 })
		time.Sleep(3 * wire.PingEvery) // so that the client packs for both
		sliced[0].Store(false)
		tiny.Eventually(t, "the first still gets slices", func() bool { ask(); return sliced[0].Load() })
		if sliced[1].Load() {
			t.Error("the second got a slice")
		}
	})
}
