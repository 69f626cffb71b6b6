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

// Confirm asks again, and returns the weights with the outputs that come alike, or nil if none does.
func (w *Weights) Confirm(infer Infer) *Weights {
	again, err := infer(request(w.request))
	if err != nil {
		return nil
	}
	steady := slices.DeleteFunc(slices.Clone(w.answer), func(t oip.Tensor) bool { return lacks(again.Outputs, t) })
	if len(steady) == 0 {
		return nil
	}
	return &Weights{request: w.request, answer: steady}
}

// Replaced reports whether the model now has another answer, and gives it again and again. A model that is random now and then doesn't.
func (w *Weights) Replaced(infer Infer) (bool, error) {
	const repeats = 4
	response, err := infer(request(w.request))
	if err != nil {
		return false, err
	}
	novel := Weights{request: w.request, answer: slices.DeleteFunc(response.Outputs, func(t oip.Tensor) bool {
		return tensor.Find(w.answer, t.Name) == nil || !lacks(w.answer, t)
	})}
	replaced := len(novel.answer) > 0
	for i := 0; i < repeats && replaced; i++ {
		replaced, err = novel.Hold(infer)
	}
	return replaced, err
}
