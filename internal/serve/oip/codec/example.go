package codec

import (
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/tensor"
	"larkspur/internal/serve/oip"
)

// mostExampleBytes bounds the memory of an Example.
const mostExampleBytes = 1 << 20

// Example returns a copy of a caller's request and its answer, or nil if they are too large.
func Example(r *oip.Request, answer *oip.Response) *Weights {
	size := 0
	for _, t := range slices.Concat(r.Inputs, answer.Outputs) {
		size += len(t.Raw)
	}
	if size > mostExampleBytes {
		return nil
	}
	p := tensor.Part{Inputs: copyOf(r.Inputs), Outputs: slices.Clone(r.Outputs)}
	p.Parameters, p.OutputParameters = r.Parameters, maps.Clone(r.OutputParameters)
	return &Weights{request: p, answer: copyOf(answer.Outputs)}
}

func copyOf(tensors []oip.Tensor) []oip.Tensor {
	tensors = slices.Clone(tensors)
	for i := range tensors {
		t := &tensors[i]
		t.Name, t.Shape, t.Raw = strings.Clone(t.Name), slices.Clone(t.Shape), slices.Clone(t.Raw)
	}
	return tensors
}

// Repetition is what has become of an answer's outputs.
type Repetition struct {
	// Steady has those that came as before, and the new values of the Changed ones. It is nil if there are none.
	Steady *Weights
	// Changed names those that have a new value again and again, and Random those that differed otherwise.
	Changed, Random []string
}

// Repeat asks again. It spends no more calls on the outputs that are known to be random.
func (w *Weights) Repeat(infer Infer, random []string) (r Repetition, _ error) {
	const repeats = 4
	again, err := infer(request(w.request))
	if err != nil {
		return r, err
	}
	var same, novel []oip.Tensor
	for _, t := range w.answer {
		if !lacks(again.Outputs, t) {
			same = append(same, t)
			continue
		}
		r.Random = append(r.Random, t.Name)
		if now := tensor.Find(again.Outputs, t.Name); now != nil && !slices.Contains(random, t.Name) {
			novel = append(novel, *now)
		}
	}
	novel = copyOf(novel)
	for i := 0; i < repeats && len(novel) > 0; i++ {
		again, err = infer(request(w.request))
		if err != nil {
			return Repetition{}, err
		}
		novel = slices.DeleteFunc(novel, func(t oip.Tensor) bool { return lacks(again.Outputs, t) })
	}
	for _, t := range novel {
		r.Changed = append(r.Changed, t.Name)
	}
	r.Random = slices.DeleteFunc(r.Random, func(name string) bool { return slices.Contains(r.Changed, name) })
	if steady := slices.Concat(same, novel); len(steady) > 0 {
		r.Steady = &Weights{request: w.request, answer: steady}
	}
	return r, nil
}
