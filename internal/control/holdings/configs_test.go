package holdings

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

func (r *rig) report(machine string, h wire.Holdings) {
	r.Hear("d", &config.Summary{Holdings: []config.Holdings{{Machine: machine, Holdings: h}}}, r.now)
}

func TestANewVersionMustHaveItsSiblingsConfigurationOnlyWhereTheyShareOne(t *testing.T) {
	for scope, want := range map[string]string{wire.ModelScope: "old", "box http": ""} {
		r := newRig("a")
		r.wanted = []place.Version{{ID: "m/1", Model: "m", MemoryGB: 1, Load: 0.1, Planned: 0.1}, {ID: "m/2", Model: "m", MemoryGB: 1, Planned: 0.1}}
		r.SetConfigs(map[string]Configs{"m/1": {scope: "old"}})
		held := wire.Order{Number: 1, Versions: []wire.Wanted{{Name: "m", Version: "1"}}}
		r.report("a", wire.Holdings{Order: held, Held: []wire.Model{{Name: "m", Version: "1"}}, ConfigScope: scope})
		o := r.round(0)[0].Order
		if old, next := o.Versions[0], o.Versions[1]; old.Config != "old" || !old.ConfigSaved || next.Config != want || next.ConfigSaved {
			t.Errorf("in the scope %q the order is %#v", scope, o)
		}
	}
}

func TestTheConfigurationThatServesIsSavedBeforeOneThatWaits(t *testing.T) {
	r := newRig("a", "b", "c", "d")
	r.report("a", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "waits"}})
	r.report("b", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "serves"}, Held: []wire.Model{{Name: "m", Version: "1"}}})
	r.report("c", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "waits"}})
	r.report("d", wire.Holdings{ConfigScope: "gpu", Configs: map[string]string{"m/1": "its own"}})
	unsaved := r.UnsavedConfigs()
	if got := unsaved["m/1"]; got["cpu"] != "serves" || got["gpu"] != "its own" {
		t.Errorf("it would save %v", unsaved)
	}
	r.SetConfigs(unsaved)
	if again := r.UnsavedConfigs(); len(again) > 0 {
		t.Errorf("it would then save %v", again)
	}
}
