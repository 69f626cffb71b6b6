package holdings

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/configs"
	"larkspur/internal/control/place"
)

func (r *rig) report(machine string, h wire.Holdings) {
	r.Hear("d", &config.Summary{Holdings: []config.Holdings{{Machine: machine, Holdings: h}}}, r.now)
}

func TestANewVersionMustHaveItsSiblingsConfigurationOnlyWhereTheyShareOne(t *testing.T) {
	for scope, want := range map[string]wire.Digests{"box numbered": "old", "box": ""} {
		r := newRig("a")
		r.wanted = []place.Version{{ID: "m/1", Model: "m", MemoryGB: 1, Load: 0.1, Planned: 0.1}, {ID: "m/2", Model: "m", MemoryGB: 1, Planned: 0.1}}
		r.SetConfigs(map[string]configs.Saved{"m/1": {wire.ConfigKey("1", scope): "old"}})
		held := wire.Order{Number: 1, Versions: []wire.Wanted{{Name: "m", Version: "1"}}}
		r.report("a", wire.Holdings{Order: held, Held: []wire.Model{{Name: "m", Version: "1"}}, ConfigScope: scope})
		o := r.round(0)[0].Order
		if old, next := o.Versions[0], o.Versions[1]; old.Config != "old" || !old.ConfigSaved || next.Config != want || next.ConfigSaved {
			t.Errorf("in the scope %q the order is %#v", scope, o)
		}
	}
}

// unsaved lists the digests that aren't among some saved ones, in order of preference.
func (r *rig) unsaved(saved configs.Saved) (digests []string) {
	for _, report := range r.UnsavedConfigs(func(catalog.ModelID) (configs.Saved, bool) { return saved, true }, r.now) {
		digests = append(digests, report.Digest)
	}
	return digests
}

func TestTheConfigurationThatServesIsSavedBeforeOneThatWaits(t *testing.T) {
	r := newRig("a", "b", "c", "d")
	r.report("a", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "waits"}})
	r.report("b", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "serves"}, Held: []wire.Model{{Name: "m", Version: "1"}}})
	r.report("c", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "waits"}})
	r.report("d", wire.Holdings{ConfigScope: "gpu", Configs: map[string]string{"m/1": "alone"}})
	if got := r.unsaved(nil); !slices.Equal(got, []string{"serves", "waits", "alone"}) {
		t.Errorf("it would save %v", got)
	}
	if got := r.unsaved(configs.Saved{"1 cpu": "serves waits", "1 gpu": "alone"}); len(got) > 0 {
		t.Errorf("it would then save %v", got)
	}
}

// A refused copy rolls its rollout back, and then leaves the machine's reports. The operator must still see its digest.
func TestARefusedConfigurationIsKnownUntilItsMachineLoadsTheVersion(t *testing.T) {
	r, saved := newRig("a"), configs.Saved{"1 cpu": "first"}
	r.report("a", wire.Holdings{ConfigScope: "cpu", Failed: []wire.LoadFailure{{Wanted: wire.Wanted{Name: "m", Version: "1"}, OtherConfig: "changed"}}})
	r.report("a", wire.Holdings{ConfigScope: "cpu"})
	if got := r.unsaved(saved); !slices.Equal(got, []string{"changed"}) {
		t.Errorf("after the failure it knows of %v", got)
	}
	r.now += refusalMemory
	if got := r.unsaved(saved); len(got) > 0 {
		t.Errorf("long after the failure it knows of %v", got)
	}
	r.now = 0
	r.report("a", wire.Holdings{ConfigScope: "cpu", Configs: map[string]string{"m/1": "first"}})
	if got := r.unsaved(saved); len(got) > 0 {
		t.Errorf("after a load it knows of %v", got)
	}
}

func TestARefusedCopyIsTriedAgainAsSoonAsItsConfigurationIsAccepted(t *testing.T) {
	r := newRig("a")
	r.SetConfigs(map[string]configs.Saved{"m/1": {"1 cpu": "first"}})
	r.report("a", wire.Holdings{ConfigScope: "cpu"})
	order := r.round(0)[0].Order
	r.report("a", wire.Holdings{ConfigScope: "cpu", Order: order, Failed: []wire.LoadFailure{{Wanted: order.Versions[0], OtherConfig: "changed"}}})
	clears := func(orders []config.Order) bool { return len(orders) > 0 && len(orders[0].Versions) == 0 }
	if clears(r.round(time.Second)) {
		t.Error("it is tried again with nothing changed")
	}
	r.SetConfigs(map[string]configs.Saved{"m/1": {"1 cpu": "changed first"}})
	if orders := r.round(time.Second); !clears(orders) {
		t.Errorf("after the word, the orders are %v", orders)
	}
}

func TestAMachineThatServedAndIsThenRefusedKeepsItsDigestListed(t *testing.T) {
	r, saved := newRig(), configs.Saved{"1 cpu": "first"}
	r.SetConfigs(map[string]configs.Saved{"m/1": saved})
	is := func(state config.MachineState, digest string) {
		m := config.Machine{Name: "a", State: state, Own: true, Model: wire.Model{Name: "m", Version: "1"}, Config: wire.SoleConfig{Scope: "1 cpu", Digest: digest}}
		r.Hear("d", &config.Summary{Machines: []config.Machine{m}}, r.now)
	}
	is(config.Serving, "first")
	is(config.Gone, "first")
	is(config.Silent, "changed")
	r.Forget("a") // as the fleet does once it has been out of the pool for a while
	if got := r.unsaved(saved); !slices.Equal(got, []string{"changed"}) {
		t.Errorf("while it is refused, the operator is told of %v", got)
	}
	is(config.Gone, "changed")
	if len(r.machines) > 0 || len(r.soles) > 0 {
		t.Errorf("once it has gone, %v and %v are left", r.machines, r.soles)
	}
}
