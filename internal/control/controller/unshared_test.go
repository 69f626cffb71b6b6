package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/tensor"
)

func TestTheRatingFollowsTheShareOfQueriesThatTakeACallEach(t *testing.T) {
	t.Parallel()
	s := settings(0, 3000)
	s.Catalog.Real, s.Workload.Classes[0].Sizes[0].Products = true, 10
	r, share, kind := newRig(t, 1, s), 0.0, s.Catalog.Types[0]
	r.startOwn("real", kind, true)
	r.ailments = map[string]func(*config.Machine){
		"real": func(m *config.Machine) { m.Model.Signature = (&tensor.Signature{Unshared: share}).Encode() },
	}
	r.world.RunFor(time.Minute)
	for _, share = range []float64{0.05, 0.4, 0} {
		r.world.RunFor(2 * time.Second)
		each := 10/kind.Curve.Rate(kind.Curve.Max()) + share*kind.Curve.Time(1).Seconds()
		if busy := r.latest().RatedQPS * each / float64(kind.Slots); busy < 0.6 || busy > 1 {
			t.Errorf("with a share of %v, the rating takes %.2f of the machine's time", share, busy)
		}
	}
}

func TestSharedModelsThatTakeOneShopperInACallAreRatedForACallEach(t *testing.T) {
	r := realSharing(t, new(1.0), &tensor.Signature{Ranking: tensor.Ranking{OneShopper: true}})
	r.await("a rating for whole queries", time.Minute, func() bool { return r.leader().Config().Settings.Catalog.Whole() })
}
