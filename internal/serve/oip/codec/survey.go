package codec

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// surveyed is how many requests a fingerprint is made of, where their values may be made up.
const surveyed = 4

// Survey returns the answers by which other machines can compare their weights with those of a Fingerprint, or nil if a call fails.
func (c *Codec) Survey(w *Weights, infer Infer) *wire.Fingerprint {
	f, asked := &wire.Fingerprint{Outputs: map[string][]float64{}}, xxhash.New()
	f.Discrete = !slices.ContainsFunc(w.answer, func(t oip.Tensor) bool { return t.Datatype.Float() })
	counts := func(t *oip.Tensor) bool { return t != nil && t.Datatype.Size() > 0 && t.Datatype.Float() != f.Discrete }
	for _, t := range w.answer {
		if counts(&t) && surveyed*len(f.Outputs) < wire.MaxFingerprintValues {
			f.Outputs[t.Name], f.Coarse = nil, f.Coarse || t.Datatype.Size() == 2
		}
	}
	if len(f.Outputs) == 0 {
		return nil
	}
	requests := c.variants(w.request)
	most := wire.MaxFingerprintValues / len(requests) / len(f.Outputs)
	for _, p := range requests {
		steady, err := steadyOutputs(p, infer)
		if err != nil {
			return nil
		}
		for _, t := range p.Inputs {
			_, _ = fmt.Fprint(asked, t.Name, t.Shape, t.Parameters, p.Parameters, xxhash.Sum64(t.Raw)) // it never fails
		}
		for name, values := range f.Outputs {
			if t := tensor.Find(steady, name); counts(t) {
				f.Outputs[name] = appendSome(values, t, most)
			} else {
				delete(f.Outputs, name)
			}
		}
	}
	f.Asked = asked.Sum64()
	return f
}

// variants returns a fixed request, and others like it with new values in place of those that were made up.
func (c *Codec) variants(fixed tensor.Part) []tensor.Part {
	all, random := []tensor.Part{fixed}, rand.New(rand.NewPCG(4, 4))
	if c.options.Sample != nil || (!c.OwnSample() && !c.hasOnlyZeros(c.ranking)) {
		return all
	}
	for len(all) < surveyed {
		p := fixed
		p.Inputs = slices.Clone(p.Inputs)
		for i := range p.Inputs {
			if t := &p.Inputs[i]; isFloat(t.Datatype) {
				t.Raw = invent(tensor.Spec{Datatype: t.Datatype, Shape: t.Shape}, 1, random).Raw
			}
		}
		all = append(all, p)
	}
	return all
}

// appendSome appends up to that many of a tensor's values, with 0 for any that isn't finite.
func appendSome(values []float64, t *oip.Tensor, most int) []float64 {
	n := t.Len()
	for i := range min(n, most) {
		v := numberAt(t, i*n/min(n, most))
		if math.IsNaN(v) || math.IsInf(v, 0) {
			v = 0
		}
		values = append(values, v)
	}
	return values
}

// numberAt reads any integer as a signed one.
func numberAt(t *oip.Tensor, i int) float64 {
	if t.Datatype.Float() {
		return oip.FloatAt(t, i)
	}
	unused := 64 - 8*t.Datatype.Size()
	return float64(int64(t.Bits(i, t.Datatype.Size())<<unused) >> unused)
}
