package codec

import (
	"bytes"
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"

	"github.com/cespare/xxhash/v2"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// Weights is a fixed request and the model's answer to it. Where a server names no version, nothing else tells two sets of
// weights apart.
type Weights struct {
	request tensor.Part
	answer  []oip.Tensor
	fixed   bool // the model takes no other number of rows
}

// Fingerprint returns a probed model's answer to the request of its trial, however little that shows. It has only the outputs that
// come twice alike, and is nil if none does. It makes up no ID.
func (c *Codec) Fingerprint(infer Infer) *Weights {
	p := c.accepted(c.ranking, c.signature.HasRows)
	if !c.OwnSample() {
		p = c.withoutZeros(c.ranking.Pad(c.ranker.fixed))
	}
	steady, _ := steadyOutputs(p, infer)
	if len(steady) == 0 {
		return nil
	}
	return &Weights{request: p, answer: steady}
}

// steadyOutputs makes a request twice, and returns the outputs that come alike.
func steadyOutputs(p tensor.Part, infer Infer) ([]oip.Tensor, error) {
	first, err := infer(request(p))
	if err != nil {
		return nil, err
	}
	second, err := infer(request(p))
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(first.Outputs, func(t oip.Tensor) bool { return lacks(second.Outputs, t) }), nil
}

// hasOnlyZeros reports whether a ranking query's inputs have features, and all are 0.
func (c *Codec) hasOnlyZeros(p tensor.Part) bool {
	t := tensor.Find(p.Inputs, c.featuresInput().Name)
	return t != nil && bytes.Count(t.Raw, []byte{0}) == len(t.Raw)
}

// withoutZeros returns a ranking query's inputs with other features if those are all 0, which would hide most of what a model does.
func (c *Codec) withoutZeros(p tensor.Part) tensor.Part {
	p.Inputs = slices.Clone(p.Inputs)
	if c.hasOnlyZeros(p) {
		t := tensor.Find(p.Inputs, c.featuresInput().Name)
		t.Raw = invent(tensor.Spec{Datatype: t.Datatype, Shape: t.Shape}, 1, rand.New(rand.NewPCG(3, 3))).Raw
	}
	return p
}

// lacks reports whether outputs have none that is like t.
func lacks(outputs []oip.Tensor, t oip.Tensor) bool {
	other := tensor.Find(outputs, t.Name)
	return other == nil || !alike([]oip.Tensor{t}, []oip.Tensor{*other})
}

// Weigh returns a probed model's weights, or nil if its answers show too little of them: if they are random, or all the same,
// or if it makes nothing of some input's IDs. It then doesn't know them, and may have any embeddings for those that it does.
func (c *Codec) Weigh(largest int, infer Infer) *Weights {
	accepted := c.accepted(c.ranking, c.signature.HasRows)
	rows := min(probeRows, largest, cmp.Or(c.options.MaxRows, largest))
	if !c.OwnSample() {
		accepted, rows = c.ranking, cmp.Or(c.ranker.fixed, rows)
	}
	varied := reorder(c.varied(accepted, (rows+1)&^1), cycle(rows, 0, rows))
	response, err := infer(request(varied))
	if err != nil || !slices.ContainsFunc(response.Outputs, informative) {
		return nil
	}
	w := &Weights{varied, response.Outputs, !c.OwnSample() && c.ranker.fixed > 0}
	if same, _ := w.Hold(infer); !same {
		return nil
	}
	for i := range varied.Inputs {
		if t := &varied.Inputs[i]; varied.ByRow[i] && !t.Datatype.Float() && t.Datatype != tensor.Bool {
			shifted := *w
			shifted.request.Inputs = slices.Clone(varied.Inputs)
			shifted.request.Inputs[i] = pick(t, cycle(varied.Rows, 1, varied.Rows))
			if same, _ := shifted.Hold(infer); same {
				return nil
			}
		}
	}
	return w
}

// informative reports whether a tensor holds two different values.
func informative(t oip.Tensor) bool {
	t.Shape = []int64{int64(t.Len())}
	values := eachRow(&t)
	return slices.ContainsFunc(values, func(v oip.Tensor) bool { return !bytes.Equal(v.Raw, values[0].Raw) })
}

// Hold reports whether the model still gives that answer.
func (w *Weights) Hold(infer Infer) (bool, error) {
	response, err := infer(request(w.request))
	return err == nil && !slices.ContainsFunc(w.answer, func(t oip.Tensor) bool { return lacks(response.Outputs, t) }), err
}

// Row returns one row of the request and of its answer, or nil if they can't be cut. Past the last row they start again.
func (w *Weights) Row(i int) *Weights {
	row := &Weights{request: reorder(w.request, []int{i})}
	for _, t := range w.answer {
		if w.fixed || len(t.Shape) == 0 || t.Rows() != w.request.Rows {
			return nil
		}
		row.answer = append(row.answer, pick(&t, []int{i}))
	}
	return row
}

// Differ reports whether two sets of weights are known not to be the same. Either may be nil.
func (w *Weights) Differ(other *Weights) bool {
	if w == nil || other == nil {
		return false
	}
	return reflect.DeepEqual(w.request, other.request) && !alike(w.answer, other.answer)
}

// SharesARow reports whether two answers to one request agree in some row.
func (w *Weights) SharesARow(other *Weights) bool {
	for i := range w.request.Rows {
		if a, b := w.Row(i), other.Row(i); a != nil && b != nil && alike(a.answer, b.answer) {
			return true
		}
	}
	return false
}

// Divides reports whether any query may be split.
func (c *Codec) Divides() bool {
	return len(c.signature.RowInputs) > 0 || (c.ranker != nil && !c.signature.Ranking.Whole)
}

// KeepTo returns a codec whose queries are shared only with machines that have the same weights. With nil, each goes whole to one
// machine, for that cause. It is cut there only if the server's limit needs that.
func (c *Codec) KeepTo(w *Weights, cause error, largest int, infer Infer) (*Codec, error) {
	kept := *c
	if w != nil {
		kept.signature.Weights = w.hash()
		return &kept, kept.settle()
	}
	if len(c.signature.RowInputs) > 0 {
		kept.signature.Unshareable = c.signature.Rowwise
	}
	kept.signature.Rowwise, kept.signature.Ranking.Whole, kept.whyWhole, kept.unsure = tensor.Rowwise{}, c.ranker != nil, cause, true
	if err := kept.settle(); err != nil {
		return nil, err
	}
	kept.findSizes(largest, infer)
	return &kept, nil
}

// hash is the same for answers that differ only in their last bits, but for a value that lies on the edge between two steps.
// So it takes few values.
func (w *Weights) hash() string {
	const mostValues, bits, bitsOfHalves = 32, 12, 5
	hash := xxhash.New()
	for _, t := range slices.SortedFunc(slices.Values(w.answer), func(a, b oip.Tensor) int { return cmp.Compare(a.Name, b.Name) }) {
		raw, kept, usual := t.Raw, bits, usualSize(&t)
		if t.Datatype.Size() == 2 {
			kept = bitsOfHalves
		}
		if n := t.Len(); t.Datatype.Float() {
			raw = nil
			for i := range min(n, mostValues) {
				v := oip.FloatAt(&t, i*n/min(n, mostValues))
				_, exponent := math.Frexp(max(math.Abs(v), usual))
				raw = fmt.Append(raw, math.Ldexp(math.Round(math.Ldexp(v, kept-exponent)), exponent-kept)+0, " ") // + 0 makes -0 into 0
			}
		}
		_, _ = hash.Write(raw) // it never fails
	}
	return fmt.Sprintf("%016x", hash.Sum64())
}
