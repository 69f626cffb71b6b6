package edits

import (
	"cmp"
	"errors"
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

// checkSharedEdit rejects what only one of the two kinds of cluster can do.
func checkSharedEdit(s *store.Settings, e *Edit) error {
	r := cmp.Or(e.Rollout, new(RolloutEdit))
	switch {
	case !s.SharesMachines && r.Footprint != (store.Footprint{}):
		return errors.New("a size and a number of zones are for models that share machines, and these don't: apply a file that gives every model its memory_gb")
	case !s.SharesMachines:
	case r.Model == catalog.SharedModels.Model:
		return fmt.Errorf("%s is the name of the shared pool, so no model may have it", r.Model)
	case r.Catalog != nil, e.Catalog != nil && e.For() != "":
		return errors.New("the models share machines, and so one catalog: replace it without naming a model")
	case e.For() != "" && e.concernsWholePool():
		return errors.New("the models share machines, so an automatic demand, a floor and a declared workload are for all of them: leave the model's name out, or give it a rate")
	}
	return nil
}

// concernsWholePool reports whether an edit sets something that models on shared machines have in common.
func (e *Edit) concernsWholePool() bool { return e.Auto || e.Floor != nil || e.Workload != nil }

// editSharedDemand writes an edit's demand into a draft, for all the models that have one in common.
func (ed Editor) editSharedDemand(d *store.Draft, e *Edit) {
	s, had, load := d.EditSettings(), 0.0, 0.0
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			had, load = had+s.TrafficOf(m).DemandQPS, load+ed.Loads[m.Name]
		}
	}
	// A part rises at once and falls slowly, so the parts of a fixed demand may sum to more than it.
	if common := s.CommonDemand(); !common.Auto && common.QPS > 0 {
		had = min(had, common.QPS)
	}
	if e.DemandQPS != nil {
		s.SharedQPS = *e.DemandQPS
		d.Note("the models' common demand set to %.0f queries a second", s.SharedQPS)
	}
	if s.SharesMachines {
		s.Auto = e.Auto
	}
	if e.Auto {
		d.Note("the models' demands set to follow their loads")
	}
	for i := range s.Models {
		m := &s.Models[i]
		if m.Share == 0 {
			continue
		}
		t := d.EditTraffic(m)
		t.Auto, d.EditModel(m.Name).HoldQPS = e.Auto && !s.SharesMachines, 0
		if e.DemandQPS != nil && had > 0 {
			t.DemandQPS = max(t.DemandQPS*s.SharedQPS/had, ed.partInUse(d, m, load))
		} else if e.DemandQPS != nil { // as only a lone model may have had none
			t.DemandQPS = s.SharedQPS
		}
	}
}

// partInUse returns as much of a model's saved part as its share of the models' load calls for, of the draft's common demand. As in
// watch.Shares, a load of under half the demand counts only in part.
func (ed Editor) partInUse(d *store.Draft, m *store.Model, loadQPS float64) float64 {
	was := d.Base.Settings.Model(m.Name)
	if was == nil || loadQPS == 0 {
		return 0
	}
	if demand := d.Settings().SharedQPS; loadQPS <= demand { // or any of it may be a flood
		return min(d.Base.Settings.TrafficOf(was).DemandQPS, ed.Loads[m.Name]*min(2, demand/loadQPS))
	}
	return 0
}

// stopSharing gives a model a demand of its own. It takes its declared share of the common one with it, but none that has gone to
// the others since. Their shares go on summing to 1.
func stopSharing(d *store.Draft, name string) {
	share := d.Settings().Model(name).Share
	if share == 0 {
		return
	}
	d.EditModel(name).Share = 0
	s, others := d.EditSettings(), 0.0
	for i := range s.Models {
		if m := &s.Models[i]; m.Share > 0 {
			m.Share /= max(m.Share, 1-share)
			others += s.TrafficOf(m).DemandQPS
		}
	}
	const rounding = 1 + 1e-9
	if declared := s.SharedQPS * max(0, 1-share); others <= rounding*declared {
		others = declared
	}
	s.SharedQPS = min(s.SharedQPS, others)
}

// acceptMixes declares the mix that each model of a shared pool is now rated for.
func acceptMixes(d *store.Draft) {
	for _, m := range d.Settings().Models {
		if m.Traffic.Declared != nil {
			t := d.EditTraffic(&m)
			t.Separate()
			t.Declared.Classes, t.Planned.Classes = t.Workload.Classes, t.Workload.Classes
		}
	}
}
