package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
	"larkspur/internal/serve/route"
)

var (
	declaring = wire.Model{Name: "shop", Version: "1", Real: true, Signature: (&tensor.Signature{
		Ranker: true, Inputs: []tensor.Spec{{Name: Products, Datatype: oip.Int64, Shape: []int64{tensor.Any}}},
	}).Encode()}
	undeclared = wire.Model{Name: "shop", Version: "2", Real: true, Signature: (&tensor.Signature{Ranker: true, Ranking: tensor.Ranking{AsSent: true}}).Encode()}
)

func TestEachShopperKeepsItsVersionBesideOneThatDeclaresNoInputs(t *testing.T) {
	const half = config.WholeWeight / 2
	s := &State{known: []wire.Model{declaring, undeclared}}
	s.listed = &config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: half}, {Version: "2", Weight: half}}}
	for shopper := range uint64(50) {
		id := func(name string) oip.Tensor {
			return oip.Tensor{Name: name, Datatype: oip.Uint64, Shape: []int64{1}, Raw: tensor.AppendBits(nil, shopper, 8)}
		}
		q, _, f := s.readQuery(nil, &oip.Request{ID: "q", Model: Model, Inputs: []oip.Tensor{id(Products), id(Shopper)}}, time.Second)
		if version := s.listed.VersionFor(shopper).Version; f != nil || q.Rows.Format.IsColumnar() != (version == undeclared.Version) {
			t.Errorf("shopper %d, of version %s, has a query of the format %v: %v", shopper, version, q.Rows.Format, f)
		}
	}
}

func TestARankingQueryIsNotAnsweredByAVersionThatMustGetTheRequestUnchanged(t *testing.T) {
	for m, want := range map[wire.Model]bool{declaring: false, undeclared: true} {
		var r route.Result
		r.Outcome, r.Model = wire.Predicted, m
		if got := new(Job).misread(&r); got != want {
			t.Errorf("version %s: misread is %v", m.Version, got)
		}
	}
}

func TestARequestThatWentUnchangedIsNotAnsweredByAVersionWhoseFlagsConvertIt(t *testing.T) {
	own := wire.Model{Name: Model, Version: "2", Real: true, Signature: undeclared.Signature}
	flagged := wire.Model{Name: Model, Version: "1", Real: true, Signature: (&tensor.Signature{Ranker: true}).Encode()}
	id := func(name string) oip.Tensor {
		return oip.Tensor{Name: name, Datatype: oip.Uint64, Shape: []int64{1}, Raw: make([]byte, 8)}
	}
	s, j := &State{known: []wire.Model{own}, listed: &config.Model{Name: Model, Versions: []config.ModelVersion{{}}}}, new(Job)
	j.Query, j.request.unchangedFor, _ = s.readQuery(nil, &oip.Request{ID: "q", Model: Model, Inputs: []oip.Tensor{id(Shopper), id(Products)}}, time.Second)
	for m, want := range map[wire.Model]bool{own: false, flagged: true} {
		var r route.Result
		r.Outcome, r.Model = wire.Predicted, m
		if got := j.misread(&r); got != want {
			t.Errorf("version %s: misread is %v", m.Version, got)
		}
	}
}
