package route

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/lab/virtual"
)

func TestAQueryGoesByWeightAmongTheVersionsThatTakeIt(t *testing.T) {
	takes := func(version, input string) wire.Model {
		s := tensor.Signature{Inputs: []tensor.Spec{{Name: input, Datatype: tensor.Int8, Shape: []int64{-1}}}}
		return wire.Model{Name: "shop", Version: version, Real: true, Signature: s.Encode()}
	}
	listed := &config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1"}, {Version: "2", Weight: 150}, {Version: "3", Weight: 50}}}
	const invalid, notServing = "invalid", "not serving"
	for name, c := range map[string]struct {
		served []wire.Model
		want   map[string]string // by the version that the shopper belongs to
	}{
		"the canary doesn't":          {[]wire.Model{takes("1", "x"), takes("2", "x"), takes("3", "y")}, map[string]string{"2": "2", "3": "2"}},
		"only the weightless doesn't": {[]wire.Model{takes("1", "y"), takes("2", "x"), takes("3", "x")}, map[string]string{"2": "2", "3": "3"}},
		"only the weightless does":    {[]wire.Model{takes("1", "x"), takes("2", "y"), takes("3", "y")}, map[string]string{"2": invalid, "3": invalid}},
		"one has no machine":          {[]wire.Model{takes("3", "y")}, map[string]string{"2": notServing, "3": notServing}},
		"the weightless stands in":    {[]wire.Model{takes("1", "x"), takes("3", "y")}, map[string]string{"2": "1", "3": notServing}},
	} {
		for shopper := range uint64(40) {
			query := &Tensors{Shopper: fmt.Sprint(shopper), Deadline: time.Second, Inputs: []tensor.Tensor{{Name: "x", Datatype: tensor.Int8, Shape: []int64{1}, Raw: []byte{1}}}}
			q, err := (&Choice{Listed: listed, Served: c.served}).Pack(query)
			own := listed.VersionFor(shopper).Version
			want := c.want[own]
			if errors.Is(err, ErrNotServing) != (want == notServing) || (err != nil) != (want == notServing || want == invalid) ||
				(err == nil && q.ModelVersion != wire.Preferred("shop", want)) {
				t.Fatalf("%s: a shopper of version %s should get %s, and got %x, %v", name, own, want, q.ModelVersion, err)
			}
		}
	}
}

func TestTheDefaultNameFindsTheOpenModelsTensors(t *testing.T) {
	served := []wire.Model{{Name: "dlrm", Version: "1", Real: true}}
	for _, name := range []string{"", "dlrm"} {
		routes := &config.Routes{Models: []config.Model{config.OpenModel(name, new(catalog.Catalog))}}
		if m := routes.Model("ranker"); m == nil || len(Candidates(served, m, "")) != 1 || routes.Model("ads") != nil {
			t.Errorf("with the routes %+v, a name finds the wrong versions", routes)
		}
	}
}

func TestAReplyIsJudgedByTheNewestRoutes(t *testing.T) {
	one := []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2"}}
	routes := &config.Routes{Version: 5, Models: []config.Model{{Name: "shop", Aliases: []string{"ranker"}, Versions: one}, {Name: "ads", Versions: one}}}
	by := func(name, version string) wire.Reply {
		return wire.Reply{Outcome: wire.Predicted, Model: wire.Model{Name: name, Version: version, Real: true}}
	}
	v := versions{routes: routes, vetted: map[scoring]struct{}{}}
	for i, c := range []struct {
		target uint64
		reply  wire.Reply
		want   wire.Outcome
	}{
		{0, by("shop", "1"), wire.Predicted},
		{wire.Target("ranker", ""), by("shop", "2"), wire.Predicted},
		{wire.Preferred("ads", "1"), by("ads", "2"), wire.Predicted},
		{wire.Target("retired", ""), by("retired", "1"), wire.Predicted},
		{0, by("ads", "1"), wire.Overloaded},
		{wire.Target("ranker", ""), by("ranker", "1"), wire.Overloaded},
		{wire.Target("retired", ""), by("shop", "1"), wire.Overloaded},
		{wire.Target("ads", "1"), by("ads", "2"), wire.Overloaded},
		{wire.Target("ads", ""), wire.Reply{Outcome: wire.Invalid, Version: 4}, wire.Unavailable},
		{wire.Target("none", ""), wire.Reply{Outcome: wire.Invalid, Version: 5}, wire.Invalid},
	} {
		v.vet(&pending{query: wire.Query{ModelVersion: c.target}}, &c.reply)
		if c.reply.Outcome != c.want {
			t.Errorf("case %d ends %v, not %v", i, c.reply.Outcome, c.want)
		}
	}
}

func TestRoutesOfAClusterThatWasFoundedAnewReplaceHigherNumbers(t *testing.T) {
	r := &Router{closed: true}
	r.spread.router = r
	for _, c := range []struct {
		routes string
		want   uint64
	}{{`{"version":9,"cluster":"old"}`, 9}, {`{"version":8,"cluster":"old"}`, 9}, {`{"version":2,"cluster":"new"}`, 2}} {
		if err := r.readRoutes([]byte(c.routes)); err != nil || r.Routes().Version != c.want {
			t.Errorf("after %s it has %+v, %v", c.routes, r.Routes(), err)
		}
	}
}

func TestAQueryThatWasPackedForOneVersionKeepsItsTarget(t *testing.T) {
	r := &Router{env: virtual.NewWorld(1).Start(node.Peer{Role: node.Client, Name: "client"}), closed: true}
	r.spread.router = r
	if err := r.readRoutes([]byte(`{"version":1,"models":[{"name":"m","versions":[{"version":"1","weight":100},{"version":"2","weight":100}]}]}`)); err != nil {
		t.Fatal(err)
	}
	standIn := r.spreaderOf(wire.Target("m", "2"))
	standIn.refresh()
	standIn.weighted = true
	part := tensor.Part{Rows: 1}
	q := &Query{ModelVersion: wire.Preferred("m", "1"), Rows: part.Pack()}
	if target, _ := r.versions.targetOf(q); target != q.ModelVersion {
		t.Error("it goes as a query of the version that stands in")
	}
}

func TestNoQueryIsPackedForAnUnprovenVersionInPlaceOfOneThatIsAway(t *testing.T) {
	listed := &config.Model{Name: "shop", Versions: []config.ModelVersion{{Version: "1", Weight: 150}, {Version: "2", Weight: 50, Unproven: true}}}
	choice := Choice{Listed: listed, Served: []wire.Model{{Name: "shop", Version: "2", Real: true}}}
	for shopper := range uint64(40) {
		_, err := choice.Prefer(shopper, func([]wire.Model) error { return nil })
		if own := listed.VersionFor(shopper).Version; errors.Is(err, ErrNotServing) != (own == "1") {
			t.Errorf("a shopper of version %s got %v", own, err)
		}
	}
}
