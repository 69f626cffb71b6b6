package controller

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/control/store"
)

// The stand-ins are spare once the cheap machines have booted. A second before that others fall silent, which is too late
// for them to have left the rating.
func TestNoStandInGoesWhileOtherMachinesHaveJustFallenSilent(t *testing.T) {
	for name, fault := range map[string]func(r *rig, old []string){
		"by themselves": func(r *rig, old []string) {
			for _, name := range old {
				r.frozen[name] = true
			}
		},
		"with their dispatcher": func(r *rig, old []string) {
			holder := r.dispatchers[0].holder(old[0])
			r.dispatchers[slices.IndexFunc(r.dispatchers, func(d *standIn) bool { return d.name == holder })].node.Pause()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ready(t, settings(150, 6000))
			r.reclaim(0.3, 0, 45*time.Second)
			r.RunFor(44 * time.Second)
			old, standIns := r.rented("cheap"), r.rented("dear")
			r.await("cheap machines", time.Minute, func() bool { return len(r.rented("cheap")) > len(old) })
			r.RunFor(r.initial.Catalog.Type("cheap").Boot - time.Second)
			fault(r, old[:10])
			r.RunFor(2 * time.Second)
			for _, name := range standIns {
				r.expect(r.pool[name].Stage == store.Serving, "%s was given up", name)
			}
			r.expect(len(standIns) > 1, "there were no stand-ins")
		})
	}
}
