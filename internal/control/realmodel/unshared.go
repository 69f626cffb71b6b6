package realmodel

import (
	"math"

	"larkspur/internal/base/tensor"
	"larkspur/internal/control/store"
)

// followUnshared saves the share of each model's queries that take a call each: the highest that a cell reports.
func (f *follower) followUnshared(d *store.Draft) {
	if s := d.Settings(); !s.RealModel || s.SharesMachines {
		return
	}
	shares := map[string]float64{}
	for name, model := range f.presence.Declared() {
		if s := tensor.SignatureOf(&model); s != nil && f.presence.Attached(name) {
			shares[model.Name] = max(shares[model.Name], math.Ceil(1000*min(s.Unshared, 1))/1000)
		}
	}
	for _, m := range d.Settings().Models {
		if share, known := shares[m.Name]; known && share != m.Unshared {
			d.EditModel(m.Name).Unshared = share
			d.Note("%s is rated for %.1f%% of its queries taking a call each", m.Name, 100*share)
		}
	}
}

// takesACallEach reports whether a shared model's queries go whole, or by its inputs seldom share a call, and can be rated as if they went so.
func takesACallEach(s *store.Settings, m *store.Model, signature *tensor.Signature) bool {
	return signature.Whole || (signature.SeldomShares() && !s.Catalog.Types[0].MustSplit(&m.Traffic.Workload))
}
