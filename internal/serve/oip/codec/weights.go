package codec

import (
	"bytes"
	"cmp"
	"fmt"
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
}

// Weigh returns a probed model's weights, or nil if its answers show nothing of them: if they are random, or all the same.
func (c *Codec) Weigh(largest int, infer Infer) *Weights {
	s := &c.signature
	accepted := c.accepted(c.ranking, func(name string) bool { return s.MayHaveRows(s.Inputs, name) })
	rows := min(probeRows, largest, cmp.Or(c.options.MaxRows, largest))
	if !c.OwnSample() {
		accepted, rows = c.ranking, cmp.Or(c.ranker.fixed, rows)
	}
	varied := reorder(c.varied(accepted, (rows+1)&^1), cycle(rows, 0, rows))
	for _, p := range []tensor.Part{varied, accepted} {
		if response, err := infer(request(p)); err == nil && slices.ContainsFunc(response.Outputs, informative) {
			w := &Weights{p, response.Outputs}
			if same, _ := w.Hold(infer); same {
				return w
			}
		}
	}
	return nil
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
	return err == nil && alike(w.answer, response.Outputs), err
}

// Differ reports whether two sets of weights are known not to be the same. Either may be nil.
func (w *Weights) Differ(other *Weights) bool {
	return w != nil && other != nil && reflect.DeepEqual(w.request, other.request) && !alike(w.answer, other.answer)
}

// Divides reports whether any query may be split.
func (c *Codec) Divides() bool {
	return len(c.signature.RowInputs) > 0 || (c.ranker != nil && !c.signature.Ranking.Whole)
}

// KeepTo returns a codec whose queries are shared only with machines that have the same weights. With nil, they go whole for
// that cause.
func (c *Codec) KeepTo(w *Weights, cause error) (*Codec, error) {
	kept := *c
	switch {
	case !c.Divides():
	case w == nil:
		kept.signature.Rowwise, kept.signature.Ranking.Whole, kept.doubt, kept.unsure = tensor.Rowwise{}, c.ranker != nil, cause, true
	default:
		hash := xxhash.New()
		for _, t := range slices.SortedFunc(slices.Values(w.answer), func(a, b oip.Tensor) int { return cmp.Compare(a.Name, b.Name) }) {
			_, _ = hash.Write(t.Raw) // it never fails
		}
		kept.signature.Weights = fmt.Sprintf("%016x", hash.Sum64())
	}
	return &kept, kept.settle()
}
