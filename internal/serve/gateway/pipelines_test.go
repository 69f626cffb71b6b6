package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
)

func TestACanaryThatTakesOtherInputsChangesHowNoRequestToItsPipelineIsRead(t *testing.T) {
	canary := wire.Model{Name: "shop", Version: "2", Real: true, Signature: (&tensor.Signature{
		Inputs: []tensor.Spec{{Name: "freshness", Datatype: oip.Int64, Shape: []int64{tensor.Any}}},
	}).Encode()}
	stage := &State{known: []wire.Model{declaring, canary}}
	stage.listed = &config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight - 5}, {Version: "2", Weight: 5}}}
	s := &State{models: []*State{stage}, listed: &config.Model{Name: "search"}}
	for shopper := range uint64(50) {
		id := func(name string) oip.Tensor {
			return oip.Tensor{Name: name, Datatype: oip.Uint64, Shape: []int64{1}, Raw: tensor.AppendBits(nil, shopper, 8)}
		}
		q, f := s.readForPipeline(nil, &oip.Request{ID: "q", Model: "search", Inputs: []oip.Tensor{id(Products), id(Shopper)}}, time.Second)
		if f != nil || q.Rows.Format.IsColumnar() {
			t.Fatalf("shopper %d has a query of the format %v: %v", shopper, q.Rows.Format, f)
		}
	}
}
