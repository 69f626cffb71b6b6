package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

func TestANewProfileKeepsHowATypeIsStarted(t *testing.T) {
	t.Parallel()
	s := quick(40, 300)
	s.RealModel, s.Catalog.Real, s.Catalog.Types = true, true, s.Catalog.Types[1:]
	s.Catalog.Types[0].Start, s.Catalog.Types[0].InstanceTypes = []string{"server"}, []string{"c7g.large"}
	r := newRig(t, 1, s)
	grown := func(from int) func() bool {
		return func() bool {
			for name := range r.running {
				r.real[name] = true
			}
			return len(r.live) > from && r.steady()
		}
	}
	r.await("the first pool", 20*time.Second, grown(0))
	profiled := s.Catalog
	profiled.Types = []catalog.Type{s.Catalog.Types[0]}
	profiled.Types[0].Start, profiled.Types[0].InstanceTypes = nil, nil
	r.change(edits.Edit{Catalog: &profiled})
	had := len(r.live)
	r.change(edits.Edit{DemandQPS: new(1000.0)})
	r.await("more machines", 20*time.Second, grown(had))
	r.expect(slices.Equal(r.leader().Config().Settings.Catalog.Types[0].InstanceTypes, []string{"c7g.large"}), "it lost its instance types")
}
