package gateway

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/oip"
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
		q, f := s.readQuery(nil, &oip.Request{ID: "q", Model: Model, Inputs: []oip.Tensor{id(Products), id(Shopper)}}, time.Second)
		version := s.listed.VersionFor(shopper).Version
		if f != nil || q.Rows.Format.IsColumnar() != (version == undeclared.Version) {
			t.Errorf("shopper %d, of version %s, has a query of the format %v: %v", shopper, version, q.Rows.Format, f)
		}
		if q.ModelVersion != wire.Target(s.model(), version) {
			t.Errorf("shopper %d's query doesn't name version %s, so the other may stand in", shopper, version)
		}
	}
}

func TestAQueryIsNotAnsweredByAVersionOfTheOtherKindThatCameAfterItWasRead(t *testing.T) {
	another := declaring
	another.Version = "2"
	for what, c := range map[string]struct {
		readFor wire.Model
		by      string
		known   []wire.Model
		want    bool
	}{
		"its own version, which has left": {declaring, "1", []wire.Model{undeclared}, false},
		"one of the same kind":            {declaring, "2", []wire.Model{declaring, another}, false},
		"one that declares no inputs":     {declaring, "2", []wire.Model{declaring, undeclared}, true},
		"one that declares its inputs":    {undeclared, "1", []wire.Model{declaring, undeclared}, true},
		"one that is still unheard of":    {declaring, "2", []wire.Model{declaring}, true},
	} {
		s := &State{Models: map[string][]wire.Model{"d": c.known}}
		s.remember(nil)
		s.divide(nil)
		j := new(Job)
		j.request.model, j.request.readFor, j.request.unchanged = Model, []wire.Model{c.readFor}, takesAnyInputs(c.readFor)
		reply := wire.Model{Name: "shop", Version: c.by, Real: true} // which never has a signature
		if got := j.readForOthers(&reply, func() *State { return s }); got != c.want {
			t.Errorf("%s: got %v", what, got)
		}
	}
}

// The gateway has yet to hear of the version that has come back, and its answer names none.
func TestAnAnswerThatNamesNoVersionCountsOnlyIfTheQueryWasReadForItsKind(t *testing.T) {
	for _, readFor := range []wire.Model{declaring, undeclared} {
		for _, byAnyInputs := range []bool{false, true} {
			s := &State{Models: map[string][]wire.Model{"d": {readFor}}}
			s.remember(nil)
			s.divide(nil)
			j := new(Job)
			j.request.model, j.request.readFor, j.request.unchanged = Model, []wire.Model{readFor}, takesAnyInputs(readFor)
			reply := wire.Model{Name: "shop", Version: wire.UnknownVersion, Real: true, AnyInputs: byAnyInputs}
			if refused := j.readForOthers(&reply, func() *State { return s }); refused != (byAnyInputs != takesAnyInputs(readFor)) {
				t.Errorf("a query that was read for version %s has the answer of %+v refused: %v", readFor.Version, reply, refused)
			}
		}
	}
}

func TestARankingQueryIsNotReadForAnUnprovenVersionInPlaceOfOneThatIsAway(t *testing.T) {
	s := &State{known: []wire.Model{declaring, undeclared}}
	s.listed = &config.Model{Name: "shop", Versions: []config.ModelVersion{
		{Version: "0", Weight: 100}, {Version: "1", Weight: 50, Unproven: true}, {Version: "2", Weight: 50, Unproven: true},
	}}
	for shopper := range uint64(50) {
		id := func(name string) oip.Tensor {
			return oip.Tensor{Name: name, Datatype: oip.Uint64, Shape: []int64{1}, Raw: tensor.AppendBits(nil, shopper, 8)}
		}
		got := s.versionFor(&oip.Request{Model: Model, Inputs: []oip.Tensor{id(Products), id(Shopper)}})
		if own := s.listed.VersionFor(shopper).Version; got != own {
			t.Errorf("a shopper of version %s is read for %q", own, got)
		}
	}
}
