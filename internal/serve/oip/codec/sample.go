package codec

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// sampleShopper marks the sample's copies. Real queries differ in their whole-query inputs, so they couldn't share a
// request, and these mustn't either, or a profile would be too quick.
const sampleShopper = math.MaxUint64

// OwnSample reports whether trial batches and profiles are made by Sample. Otherwise they are ranking queries.
func (c *Codec) OwnSample() bool {
	return c.ranker == nil || c.options.Sample != nil
}

func (c *Codec) newSample() (tensor.Part, error) {
	r, what := c.options.Sample, "the sample request"
	if r == nil {
		r, what = new(oip.Request), "a request made from the model's metadata"
		random := rand.New(rand.NewPCG(1, 1))
		required := slices.DeleteFunc(slices.Clone(c.signature.Inputs), func(spec tensor.Spec) bool { return spec.Optional })
		if len(required) == 0 { // a request needs some input
			required = c.signature.Inputs[:min(1, len(c.signature.Inputs))]
		}
		for _, spec := range required {
			r.Inputs = append(r.Inputs, invent(spec, 1, random))
		}
	}
	for i := range r.Inputs {
		if err := r.Inputs[i].Check(); err != nil {
			return tensor.Part{}, fmt.Errorf("%s: %w", what, err)
		}
	}
	p, err := c.signature.Query(r.Inputs, r.Outputs)
	if err == nil {
		err = p.SetOptions(r.Options)
	}
	if err == nil && p.Rows == 0 {
		err = errors.New("it has no rows")
	}
	if err != nil {
		return p, fmt.Errorf("%s: %w", what, err)
	}
	if c.mayHaveShopperRow(&p) { // so it is no sample of a larger call
		clear(p.ByRow)
	}
	return p, nil
}

// invent returns a tensor that most models accept. A free first dimension is 1, and the others are free. FP32 and FP64
// elements are random, from 0 to 1, strings are "0", and the others are 0, which is within any embedding table.
func invent(spec tensor.Spec, free int64, random *rand.Rand) oip.Tensor {
	t, n := oip.Tensor{Name: spec.Name, Datatype: spec.Datatype}, int64(1)
	for i, d := range spec.Shape {
		if d < 0 && i == 0 {
			d = 1
		} else if d < 0 {
			d = free
		}
		t.Shape, n = append(t.Shape, d), min(n*min(d, wire.MaxRowBytes), wire.MaxRowBytes)
	}
	precision, notFloat := t.Precision()
	for range n {
		switch {
		case notFloat == nil:
			t.Raw = precision.Append(t.Raw, random.Float64())
		case t.Datatype == tensor.Bytes:
			t.Raw = tensor.AppendString(t.Raw, "0")
		default:
			t.Raw = tensor.AppendBits(t.Raw, 0, t.Datatype.Size())
		}
	}
	return t
}

// Whole reports whether the model's usual query, of which trial batches and profiles are made, is neither merged nor split.
func (c *Codec) Whole() bool {
	if c.OwnSample() {
		return !slices.Contains(c.sample.ByRow, true)
	}
	return c.signature.Ranking.Whole
}

// Largest returns the most products that a profile should time, in place of that many. Nothing cuts a whole query to fit.
func (c *Codec) Largest(products int) int {
	if !c.Whole() || !c.sampleGrowsWhole() {
		return products
	}
	return min(products, cmp.Or(c.options.MaxRows, products))
}

// sampleGrowsWhole reports whether a larger sample reaches the model as more rows of one call.
func (c *Codec) sampleGrowsWhole() bool {
	if c.OwnSample() {
		return c.cuttable(&c.sample) == nil
	}
	return c.declared.Ranking.Whole
}

// Sample returns a batch of that many products, made of copies of the sample request. If that was invented, its row is
// repeated for queries of querySize products. A sample that goes whole is one query of that size, if the model takes that.
func (c *Codec) Sample(products, querySize int) (parts []wire.Rows) {
	p := c.sample
	if c.resizes > 0 {
		p = c.resized(min(products, c.resizes))
	} else if c.options.Sample == nil && !c.Whole() {
		p = c.resized(min(products, querySize))
	}
	rows := p.Pack()
	rows.Shopper = sampleShopper
	if c.Whole() {
		return slices.Repeat([]wire.Rows{rows}, max(1, (products+rows.Count/2)/rows.Count))
	}
	for ; products > 0; products -= rows.Count {
		parts = append(parts, rows.Slice(0, min(products, rows.Count)))
	}
	return parts
}

// resized returns the sample with that many rows in each input that may hold its products.
func (c *Codec) resized(rows int) tensor.Part {
	s, p := &c.signature, c.sample
	p.Inputs = slices.Clone(p.Inputs)
	for i := range p.Inputs {
		if t := &p.Inputs[i]; t.Rows() == c.sample.Rows && s.MayHaveRows(s.Inputs, t.Name) {
			*t, p.Rows = tile(t, rows), rows
		}
	}
	return p
}

// findSizes sees whether the model takes a sample that goes whole with its fewest and its most rows. One with jagged inputs doesn't.
func (c *Codec) findSizes(largest int, infer Infer) {
	if !c.OwnSample() || !c.Whole() {
		return
	}
	one := c.resized(1)
	most := max(1, min(c.Largest(largest), wire.MaxRowBytes/max(1, new(one.Pack()).PayloadBytes())))
	for _, rows := range []int{1, min(most, cmp.Or(c.options.MaxRows, most))} {
		if _, err := infer(request(c.resized(rows))); err != nil {
			return
		}
	}
	c.resizes = most
}
