package store

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestACorrectionIsPlannedByAndNeverExported(t *testing.T) {
	const ms = time.Millisecond
	listed := catalog.Type{Name: "box", Slots: 1, Curve: catalog.Curve{{Products: 1, Time: ms}, {Products: 100, Time: 5 * ms}}}
	first := Settings{Catalog: catalog.Catalog{Types: []catalog.Type{listed}}}
	first.Workload.Classes = []catalog.Class{{Share: 1, Deadline: 60 * ms, Sizes: []catalog.Size{{Products: 10, Weight: 1}}}}
	d := NewDraft(&Config{Settings: first.Listed()})
	found := catalog.Correction{Of: listed.Fingerprint(), Curve: listed.Curve, QueryTime: 2 * ms, Seen: 100}
	for name, spoil := range map[string]func(*catalog.Correction){
		"another profile's":     func(c *catalog.Correction) { c.Of++ },
		"no curve":              func(c *catalog.Correction) { c.Curve = nil },
		"another largest batch": func(c *catalog.Correction) { c.Curve = c.Curve[:1] },
		"a negative time":       func(c *catalog.Correction) { c.QueryTime = -ms },
		"no change":             func(c *catalog.Correction) { c.QueryTime = 0 },
	} {
		spoilt := found
		spoil(&spoilt)
		if d.Correct("box", spoilt) {
			t.Errorf("it took a correction with %s", name)
		}
	}
	if !d.Correct("box", found) || d.Correct("box", found) {
		t.Fatal("a correction must be taken once")
	}
	s := d.EditSettings()
	m := s.Model("")
	m.Unshared = 0.1
	if planned := s.PlanningSettings(m, "").Catalog.Types[0]; planned.QueryTime != 2*ms {
		t.Errorf("the planner gets %+v", planned)
	}
	if exported := s.CatalogOf(m, m.Heaviest()).Types[0]; !reflect.DeepEqual(exported, listed) {
		t.Errorf("an export has %+v", exported)
	}
	s.Catalog.Types = slices.Clone(s.Catalog.Types)
	s.Catalog.Types[0].Slots = 2
	if planned := s.PlanningSettings(m, "").Catalog.Types[0]; planned.Learned {
		t.Error("the correction has outlasted its profile")
	}
}
