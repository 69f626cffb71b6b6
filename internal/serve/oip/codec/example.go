package codec

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"

	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

// An example is some of a caller's rows, as a request for the model. The fixed request of Weights has made-up values, so it misses
// weights that only real ones bring out, such as the embeddings of real IDs.
const mostExampleBytes, mostPrintedValues = 1 << 20, 256

var errCaptured = errors.New("the request was only to be kept")

// ExampleRows is how many an example has, if they can be cut.
const ExampleRows = probeRows

// Example returns a run of a part's rows, or all of them if they can't be cut and are cheap to score. Otherwise it is nil.
func (c *Codec) Example(part wire.Rows, cheap bool) (example []byte) {
	cuts := part.HasRowColumns() || !part.Format.IsColumnar()
	if cuts && part.Count > ExampleRows {
		part = part.Slice(rand.IntN(part.Count-ExampleRows+1), ExampleRows)
	}
	if (!cuts && !cheap) || part.PayloadBytes() > mostExampleBytes {
		return nil
	}
	_, _ = c.Run([]wire.Rows{part}, func(r *oip.Request) (*oip.Response, error) { // it ends with errCaptured, or has made no request
		header := http.Header{}
		r.Binary = true
		body := r.Write(header)
		example = slices.Concat([]byte(header.Get(oip.LengthHeader)+"\n"), body)
		return nil, errCaptured
	})
	return example
}

// AnswerExample returns the outputs that the model gives twice alike for an example, and some of their values.
func AnswerExample(example []byte, infer Infer) (_ *Weights, f wire.Fingerprint, _ error) {
	length, body, _ := bytes.Cut(example, []byte("\n"))
	r, err := oip.ReadRequestBody(string(length), body)
	if err != nil {
		return nil, f, err
	}
	w, hasFloats := &Weights{request: tensor.Part{Inputs: r.Inputs, Outputs: r.Outputs, Options: r.Options}}, false
	w.answer, err = steadyOutputs(w.request, func(r *oip.Request) (*oip.Response, error) {
		response, err := infer(r)
		hasFloats = hasFloats || (err == nil && slices.ContainsFunc(response.Outputs, func(t oip.Tensor) bool { return t.Datatype.Float() }))
		return response, err
	})
	f.Outputs, f.Discrete = map[string][]float64{}, !hasFloats
	for _, t := range w.answer {
		if t.Datatype.Float() == hasFloats && t.Datatype != tensor.Bytes {
			f.Outputs[t.Name], f.Coarse = someValues(&t), f.Coarse || t.Datatype.Size() == 2
		}
	}
	return w, f, err
}

// someValues has 0 for a number that isn't finite.
func someValues(t *oip.Tensor) []float64 {
	values := make([]float64, min(t.Len(), mostPrintedValues))
	for i := range values {
		at := i * t.Len() / len(values)
		if !t.Datatype.Float() {
			values[i] = float64(t.Bits(at, t.Datatype.Size()))
		} else if v := oip.FloatAt(t, at); !math.IsNaN(v) && !math.IsInf(v, 0) {
			values[i] = v
		}
	}
	return values
}
