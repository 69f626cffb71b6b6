package codec

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// shop is a model whose scores depend on the call's first shopper, if that isn't one that a probe has, and on all of its request bytes.
type shop struct {
	twoOutputs bool
	shares     bool // each score is divided by the list's total
}

const firstKnownShopper = 1000

func (m shop) infer(r *oip.Request) (*oip.Response, error) {
	x, base := tensor.Find(r.Inputs, "features"), 0.0
	if t := tensor.Find(r.Inputs, "shopper"); t != nil && t.Bits(0, 8) >= firstKnownShopper {
		base = float64(t.Bits(0, 8))
	}
	if t := tensor.Find(r.Inputs, requestBytesName); t != nil {
		for _, b := range t.Raw {
			base += float64(b)
		}
	}
	values := make([]float64, x.Len())
	for i := range values {
		values[i] = 1 + base + oip.FloatAt(x, i)
	}
	scores := oip.Tensor{Name: "predict", Datatype: oip.Float32, Shape: []int64{int64(len(values))}}
	for _, v := range values {
		if m.shares {
			v /= sum(values)
		}
		scores.Raw = wire.FP32.Append(scores.Raw, v)
	}
	response := &oip.Response{Outputs: []oip.Tensor{scores}}
	scores.Name = "proba"
	if m.twoOutputs && !slices.Equal(r.Outputs, []string{"predict"}) {
		response.Outputs = append(response.Outputs, scores)
	}
	return response, nil
}

// shopQuery returns a request with the features, and perhaps IDs, and as many request bytes as products.
func shopQuery(random *rand.Rand, hasIDs, hasBytes bool) *oip.Request {
	n := int64(1 + random.IntN(2)*random.IntN(4))
	x := oip.Tensor{Name: "features", Datatype: oip.Float32, Shape: []int64{n, 1}}
	for range n {
		x.Raw = wire.FP32.Append(x.Raw, float64(random.IntN(100)))
	}
	r := &oip.Request{Inputs: []oip.Tensor{x}}
	if hasIDs {
		r.Inputs = append(r.Inputs,
			oip.Tensor{Name: "shopper", Datatype: oip.Int64, Shape: []int64{1}, Raw: tensor.AppendBits(nil, firstKnownShopper+random.Uint64N(3), 8)},
			oip.Tensor{Name: "products", Datatype: oip.Int64, Shape: []int64{n}, Raw: make([]byte, 8*n)})
	}
	if hasBytes {
		history := bytes.Repeat([]byte{byte(1 + random.IntN(3))}, int(n))
		r.Inputs = append(r.Inputs, oip.Tensor{Name: requestBytesName, Datatype: tensor.Uint8, Shape: []int64{n}, Raw: history})
	}
	return r
}

// answersAsDirectCalls cuts the requests wherever the signature allows, runs all the parts as one batch, and returns how many calls that took.
func answersAsDirectCalls(t *testing.T, c *Codec, m shop, requests []*oip.Request) (calls int) {
	t.Helper()
	var parts []wire.Rows
	var owners, froms []int
	for i, r := range requests {
		rows := c.pack(t, r)
		if !rows.HasRowColumns() || rows.Count == 1 {
			parts, owners, froms = append(parts, rows), append(owners, i), append(froms, 0)
			continue
		}
		parts, owners, froms = append(parts, rows.Slice(0, 1), rows.Slice(1, rows.Count-1)), append(owners, i, i), append(froms, 0, 1)
	}
	body, err := c.Run(parts, func(r *oip.Request) (*oip.Response, error) { calls++; return m.infer(r) })
	if err != nil {
		t.Fatal(err)
	}
	replies := make([][]byte, len(requests))
	for i, p := range parts {
		piece := wire.Piece{From: froms[i], Count: p.Count}
		piece.Table, body, _ = wire.CutTable(body, p.Count)
		reply := make([]byte, piece.Size())
		piece.Put(reply)
		replies[owners[i]] = append(replies[owners[i]], reply...)
	}
	for i, r := range requests {
		want, _ := m.infer(r)
		if got, err := tensor.Join(replies[i], r.Inputs[0].Rows()); err != nil || fmt.Sprint(got.Outputs) != fmt.Sprint(want.Outputs) {
			t.Fatalf("with the signature %s, %v got %v, %v; want %v", c.Signature(), r.Inputs, got.Outputs, err, want.Outputs)
		}
	}
	return calls
}

var shopMetadata = oip.Metadata{Inputs: []tensor.Spec{spec("features", oip.Float32, -1, 1), spec("shopper", oip.Int64, -1), spec("products", oip.Int64, -1)}}

func TestNoQueryIsScoredWithAnothersShopperBytesOrRows(t *testing.T) {
	merged := 0
	for seed := range uint64(2000) {
		random := rand.New(rand.NewPCG(seed, 1))
		maybe := func() bool { return random.IntN(2) == 0 }
		one := func(of ...string) string { return of[random.IntN(len(of))] }
		m, metadata, declares := shop{twoOutputs: maybe(), shares: maybe()}, oip.Metadata{}, maybe()
		hasIDs, hasBytes := declares || maybe(), maybe()
		o := Options{PerRow: strings.Split(one("*", "features,*", "products,features,*", "features,predict"), ","), Names: Names{Scores: one("", "predict")}}
		if declares {
			metadata = shopMetadata
			if hasBytes {
				metadata.Inputs = append(slices.Clip(metadata.Inputs), spec(requestBytesName, tensor.Uint8, -1))
			}
		} else if !m.twoOutputs || o.Scores != "" {
			o.Order = one("", "features", "shopper:INT64,products:INT64,features")
		}
		if maybe() {
			o.Sample = shopQuery(random, hasIDs, declares && hasBytes)
		}
		requests := make([]*oip.Request, 8)
		for i := range requests {
			requests[i] = shopQuery(random, hasIDs, hasBytes)
			if maybe() {
				requests[i].Outputs = []string{"predict"}
			}
		}
		if answersAsDirectCalls(t, probed(t, metadata, o, m.infer), m, requests) < len(requests) {
			merged++
		}
	}
	if merged < 100 {
		t.Errorf("queries shared a call for only %d seeds", merged)
	}
}

func TestAWildcardCoversOnlyTheInputsThatAreListed(t *testing.T) {
	for _, c := range []struct {
		perRow, order string
		merges        bool
	}{{"*", "", false}, {"*", "features", true}, {"features,*", "", true}, {"x,*", "", false}} {
		codec := probed(t, oip.Metadata{}, Options{PerRow: strings.Split(c.perRow, ","), Names: Names{Order: c.order}}, shop{}.infer)
		random := rand.New(rand.NewPCG(1, 1))
		calls := answersAsDirectCalls(t, codec, shop{}, []*oip.Request{shopQuery(random, false, false), shopQuery(random, false, false)})
		if (calls == 1) != c.merges || codec.Divides() != c.merges || (codec.WhyWhole() == nil) != c.merges {
			t.Errorf("%+v: %d calls, and the log says %v", c, calls, codec.WhyWhole())
		}
	}
}

func TestAWildcardCoversTheOnlyInputOfASampleAndNoOther(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	c := probed(t, oip.Metadata{}, Options{PerRow: []string{tensor.Every}, Sample: shopQuery(random, false, false)}, shop{}.infer)
	for hasIDs, want := range map[bool]int{false: 1, true: 2} {
		if calls := answersAsDirectCalls(t, c, shop{}, []*oip.Request{shopQuery(random, hasIDs, false), shopQuery(random, hasIDs, false)}); calls != want {
			t.Errorf("with IDs: %v, two queries took %d calls", hasIDs, calls)
		}
	}
}

func TestShoppersShareACallOnlyIfEachRowIsKnownToHaveItsOwn(t *testing.T) {
	first := formula(func(x, s []float64, i int) float64 { return x[i] + max(0, s[0]-firstKnownShopper) })
	each := formula(func(x, s []float64, i int) float64 { return x[i] + s[min(i, len(s)-1)] })
	for name, c := range map[string]struct {
		formula
		perRow string
		calls  int
	}{
		"it may read the first":        {first, "*", 2},
		"its scores follow each":       {each, "*", 1},
		"the operator has named it":    {first, "shopper,*", 1},
		"it depends on the whole list": {func(x, s []float64, i int) float64 { return each(x, s, i) / sum(x) }, "shopper,*", 2},
	} {
		codec, calls, other := probed(t, formulaMetadata, Options{PerRow: strings.Split(c.perRow, ",")}, c.infer), 0, trialRow
		other.Shopper++
		_, err := codec.Run([]wire.Rows{trialRow, other}, func(r *oip.Request) (*oip.Response, error) { calls++; return c.infer(r) })
		if err != nil || calls != c.calls {
			t.Errorf("%s: %d calls, %v", name, calls, err)
		}
	}
}

func TestADisproofOfOneOutputStopsAllMerging(t *testing.T) {
	metadata := oip.Metadata{Inputs: shopMetadata.Inputs, Outputs: []tensor.Spec{spec("predict", oip.Float32, -1), spec("proba", oip.Float32, -1)}}
	c := probed(t, metadata, Options{PerRow: []string{tensor.Every}, Names: Names{Scores: "predict"}}, func(r *oip.Request) (*oip.Response, error) {
		plain, _ := shop{}.infer(r)
		shares, _ := shop{shares: true}.infer(r)
		shares.Outputs[0].Name = "proba"
		return &oip.Response{Outputs: append(plain.Outputs, shares.Outputs...)}, nil
	})
	if c.Divides() || c.WhyWhole() == nil {
		t.Errorf("the signature is %s", c.Signature())
	}
}
