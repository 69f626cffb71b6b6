package oipbackend_test

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

func parameters(values map[string]any) client.Parameters {
	set, err := client.NewParameters(values)
	if err != nil {
		panic(err)
	}
	return set
}

// lookAlikes are sets that differ, though some only in a value's type. Every protocol can hold each.
var lookAlikes = []client.Parameters{
	{}, {}, parameters(map[string]any{"a": 1}), parameters(map[string]any{"a": 1.0}), parameters(map[string]any{"a": "1"}),
	parameters(map[string]any{"a": true}), parameters(map[string]any{"a": nil}),
	parameters(map[string]any{"a": uint64(math.MaxUint64), "b": math.MinInt64, "c": 0.1, "é\"": `"data":[`}),
}

// hasherQuery returns a ranking query, or else a request of the model's own. It draws from so few parameters that many are equal.
func hasherQuery(random *rand.Rand, rows int, ranking, onTensors bool) *oip.Request {
	shoppers, products := slices.Repeat([]uint64{2 + random.Uint64N(1000)}, rows), make([]uint64, rows)
	for i := range products {
		products[i] = random.Uint64N(1 << 40)
	}
	r := &oip.Request{Model: "hasher", Outputs: []string{"scores"}}
	if ranking {
		r.Model, shoppers = "ranker", shoppers[:1]
	}
	r.Inputs = []oip.Tensor{client.NewTensor("shopper", shoppers, len(shoppers)), client.NewTensor("products", products, rows)}
	switch set := lookAlikes[random.IntN(len(lookAlikes))]; {
	case random.IntN(2) == 0: // two sets are common enough to be merged
		r.Parameters = lookAlikes[2+random.IntN(2)]
	case !onTensors || random.IntN(3) == 0:
		r.Parameters = set
	case random.IntN(2) == 0:
		r.Inputs[1].Parameters = set
	default:
		r.SetOutputParameters("scores", set)
	}
	return r
}

// compare says how an answer differs from a direct call's. If the query may have been merged or split, it may lack what
// the model says of the whole call, and must otherwise have that exactly.
func compare(got tensor.Answer, direct *oip.Response, divisible bool) error {
	if len(got.Outputs) != 1 || !bytes.Equal(got.Outputs[0].Raw, direct.Outputs[0].Raw) {
		return errors.New("it got other scores than a direct call does")
	}
	said, _ := tensor.NewParameters(direct.Parameters...)
	for _, pair := range [][2]tensor.Parameters{{got.Parameters, said}, {got.Outputs[0].Parameters, direct.Outputs[0].Parameters}} {
		have, want := pair[0], pair[1]
		ofAnyRows := want.Filter(func(p tensor.Parameter) bool { return p.Name != rowsSaid && p.Name != productsSaid })
		if have != want && (!divisible || have != ofAnyRows) {
			return fmt.Errorf("it got the parameters %.300v, and a direct call %.300v", have, want)
		}
	}
	return nil
}

// askAtOnce sends queries of many sizes by every way, so that the small ones share batches and the large ones are split.
func askAtOnce(t *testing.T, ways map[string]way, divisible bool, draw func(random *rand.Rand, way string, rows int) *oip.Request) {
	var wg sync.WaitGroup
	direct := newHasher()
	for i, name := range slices.Sorted(maps.Keys(ways)) {
		random := rand.New(rand.NewPCG(33, uint64(i)))
		for _, rows := range append(slices.Repeat([]int{1, 2, 3, 7}, 5), 400, 450) {
			r := draw(random, name, rows)
			wg.Go(func() {
				got, err := ways[name](r)
				if err == nil {
					err = compare(got, direct.answer(r), divisible)
				}
				if err != nil {
					t.Errorf("%s, %d rows for %s with %v: %v", name, rows, r.Model, r.Options, err)
				}
			})
		}
	}
	wg.Wait()
}

const declared = "?per_row=*&keep_parameters=a,b,c,%C3%A9%22"

func TestParametersPassBothWaysAsInADirectCall(t *testing.T) {
	t.Parallel()
	for _, server := range []string{"JSON", "binary", "gRPC"} {
		for _, settings := range []string{"", declared} {
			runInVirtualTime(t, server+settings, func(t *testing.T) {
				h := newHasher()
				h.textOnly = server == "JSON"
				ways := everyWay(t, h.serve(t, server == "gRPC")+settings, hasherQuery(rand.New(rand.NewPCG(1, 1)), 1, false, false))
				askAtOnce(t, ways, settings != "", func(random *rand.Rand, way string, rows int) *oip.Request {
					ranking := random.IntN(2) == 0
					return hasherQuery(random, rows, ranking, !ranking || way != "Go") // whose ranking queries have no tensors
				})
				if merged := h.merged.Load(); (merged > 0) != (settings != "") {
					t.Errorf("%d calls were merged", merged)
				}
			})
		}
	}
}

func TestRequestBytesReachTheModelInEachFormThatItMayDeclare(t *testing.T) {
	t.Parallel()
	index := spec("request_index", tensor.Int32, -1)
	for name, c := range map[string]struct {
		inputs []tensor.Spec
		perRow string
		merges bool // queries whose bytes differ
	}{
		"a string for each query": {[]tensor.Spec{spec("request_bytes", tensor.Bytes, -1), index}, "", true},
		"a row for each query":    {[]tensor.Spec{index, spec("request_bytes", tensor.Uint8, -1, -1)}, "", true},
		"a string for each row":   {[]tensor.Spec{spec("request_bytes", tensor.Bytes, -1, 1)}, "request_bytes,", true},
		"a row for each row":      {[]tensor.Spec{spec("request_bytes", tensor.Uint8, -1, -1)}, "request_bytes,", true},
		"rows that aren't named":  {[]tensor.Spec{spec("request_bytes", tensor.Uint8, -1, -1)}, "", false},
		"one string":              {[]tensor.Spec{spec("request_bytes", tensor.Bytes, 1)}, "", false},
		"one run":                 {[]tensor.Spec{spec("request_bytes", tensor.Uint8, -1)}, "", false},
	} {
		runInVirtualTime(t, name, func(t *testing.T) {
			h := newHasher(c.inputs...)
			ways := everyWay(t, h.serve(t, len(name)%2 == 0)+strings.Replace(declared, "*", c.perRow+"*", 1), hasherQuery(rand.New(rand.NewPCG(1, 1)), 1, true, false))
			askAtOnce(t, ways, true, func(random *rand.Rand, way string, rows int) *oip.Request {
				r, history := hasherQuery(random, rows, true, false), make([]byte, []int{8, 8, 4096}[random.IntN(3)])
				for i := range history {
					history[i] = byte(random.Uint32())
				}
				in := client.NewTensor("request_bytes", history, len(history))
				if random.IntN(2) == 0 && way != "JSON" && way != "proxy REST" {
					in = client.NewTensor("request_bytes", []string{string(history)}, 1)
				}
				r.Inputs = append(r.Inputs, in)
				return r
			})
			if merged := h.merged.Load(); (merged > 0) != c.merges {
				t.Errorf("%d calls were merged", merged)
			}
		})
	}
}

func TestAQueryThatAsksForClassificationGoesWhole(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		h := newHasher()
		ways := everyWay(t, h.serve(t, false)+declared, hasherQuery(rand.New(rand.NewPCG(1, 1)), 1, false, false))
		askAtOnce(t, ways, false, func(random *rand.Rand, _ string, rows int) *oip.Request {
			r := hasherQuery(random, rows, false, false)
			r.SetOutputParameters("scores", parameters(map[string]any{"classification": 3}))
			return r
		})
	})
}

func TestBadParametersGetTheirCauseByEveryProtocol(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		ways := everyWay(t, newHasher().serve(t, true)+declared, hasherQuery(rand.New(rand.NewPCG(1, 1)), 1, false, false))
		for _, c := range []struct {
			values map[string]any
			cause  string
		}{
			{map[string]any{"sequence_id": 7}, `"sequence_id" is not supported`},
			{map[string]any{"shared_memory_region": "r"}, `"shared_memory_region" is not supported`},
			{map[string]any{"a": strings.Repeat("x", client.MaxParameterBytes)}, "parameters may take 65536 bytes"},
			{map[string]any{"a": []int{1}}, `"a" is a list`},
		} {
			for name, ask := range ways {
				if _, isList := c.values["a"].([]int); isList && (strings.Contains(name, "gRPC") || name == "stream") {
					continue // gRPC can't send one
				}
				for _, ranking := range []bool{false, true} {
					r := hasherQuery(rand.New(rand.NewPCG(1, 1)), 2, ranking, false)
					r.Parameters = parameters(c.values)
					if _, err := ask(r); err == nil || !strings.Contains(err.Error(), c.cause) || !strings.Contains(err.Error(), "invalid") {
						t.Errorf("%s: got %v, want %s", name, err, c.cause)
					}
				}
			}
		}
	})
}
