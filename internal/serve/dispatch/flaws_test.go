package dispatch

import (
	"math"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/dispatch/buffer"
)

func TestASplitQueryCountsOnceForEachFlawOfItsOutputs(t *testing.T) {
	model := &wire.Model{Real: true}
	v := &version{track: &track{model: &listedModel{Model: &config.Model{Versions: make([]config.ModelVersion, 2)}}}}
	v.track.usage.ModelID = catalog.FirstModel
	scores := func(values ...float64) (body []byte) {
		for _, x := range values {
			body = wire.FP32.Append(body, x)
		}
		return body
	}
	ranking, typed := new(query), new(query)
	ranking.ownRows.Keep(new(buffer.Pool), &wire.Rows{Format: wire.Format{IDBytes: 8}})
	ranking.Size = 8
	ranking.noteFlaws(v, model, 2, scores(1, 2, math.Inf(1))) // the last is the next query's
	ranking.noteFlaws(v, model, 2, scores(1, math.NaN()))
	ranking.noteFlaws(v, model, 2, scores(math.NaN(), 1))

	typed.ownRows.Keep(new(buffer.Pool), &wire.Rows{Format: wire.Columnar})
	output := tensor.Tensor{Name: "y", Datatype: tensor.Float32, Shape: []int64{2}, Raw: scores(math.NaN(), math.Inf(-1))}
	typed.noteFlaws(v, model, 2, wire.NewTable(nil).Add(output.Column(true)))

	if got := v.track.usage.Scanned; got != 2 {
		t.Errorf("the version counts %d scanned queries, and not 2", got)
	}
	if want := [tensor.NumFlaws]uint64{tensor.HasNaN: 2, tensor.HasMinusInfinity: 1, tensor.NoneFinite: 1}; v.track.usage.Flawed != want {
		t.Errorf("the version counts %v, and not %v", v.track.usage.Flawed, want)
	}
	if got, want := v.track.usage.FlawedShare[tensor.HasNaN], 2.0/8+1.0/2; got != want {
		t.Errorf("the answers' shares of NaN sum to %v, and not %v", got, want)
	}
}
