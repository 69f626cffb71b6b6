package controller

import (
	"errors"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/virtual"
)

func TestTheRatingAndTheDemandStayWithinTheRegistrarsRoom(t *testing.T) {
	s := quick(100, 1500)
	s.Registrars = []string{"r0"}
	r := newRig(t, 1, s)
	start := func(room float64) *virtual.Node {
		n := r.world.Start(node.Peer{Role: node.Registrar, Name: "r0"})
		_, err := registrar.New(n, registrar.Options{Listen: "r0", MaxKeys: registrar.KeysFor(room - 0.5)})
		r.must(err)
		return n
	}
	small := start(1000)
	rating := func() float64 { return r.leader().Config().Rating.QPS }
	r.RunFor(30 * time.Second)
	r.expect(rating() == 1000, "the rating is %v", rating())

	ads := rolloutOf("ads/1")
	ads.DemandQPS = new(10.0)
	for _, e := range []edits.Edit{{DemandQPS: new(1600.0)}, ads} {
		_, err := r.try(e, false)
		r.expect(errors.Is(err, edits.ErrInvalid) && strings.Contains(err.Error(), "room for 1000 IDs") && strings.Contains(err.Error(), " GB"), "got %v", err)
	}
	r.change(edits.Edit{DemandQPS: new(1400.0), Budget: new(s.Budget / 2)})

	saved := len(r.versions)
	r.nodes[r.leading()].Kill()
	r.RunFor(20 * time.Second)
	for _, v := range r.versions[saved:] {
		r.expect(v.RatedQPS <= 1000, "a new leader saved a rating of %v", v.RatedQPS)
	}

	small.Kill()
	start(3000)
	r.await("the machines' rating", 20*time.Second, func() bool { return rating() >= 1400 })
	r.change(edits.Edit{DemandQPS: new(3000.0)})
}
