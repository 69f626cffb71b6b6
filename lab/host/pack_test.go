package host

import (
	"encoding/json"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
	"larkspur/lab/machine"
)

func TestAPackHoldsOneZonesMachinesUpToItsCores(t *testing.T) {
	market, err := catalog.Read("../../catalogs/market.yaml")
	if err != nil {
		t.Fatal(err)
	}
	spec := func(name string) *machine.Spec {
		return &machine.Spec{Type: *market.Type(name), Features: market.Features}
	}
	small, accel := spec("small/a"), spec("accel/a")
	p := &pack{&child{}, "a", map[string]*machine.Spec{"first": small}}
	limited := Carry{Pack: 100, PackCores: 2.5 * coresFor(small)}
	for name, c := range map[string]struct {
		carry Carry
		next  *machine.Spec
		want  bool
	}{
		"room":                     {limited, small, true},
		"another zone":             {limited, spec("small/b"), false},
		"too much work":            {limited, accel, false},
		"no limit but the number":  {Carry{Pack: 2}, accel, true},
		"as many as it is to have": {Carry{Pack: 1}, small, false},
	} {
		if got := c.carry.hasRoom(p, c.next); got != c.want {
			t.Errorf("%s: room is %v", name, got)
		}
	}
	p.paused = true
	if limited.hasRoom(p, small) {
		t.Error("a pack that has fallen silent takes a new machine")
	}
	if tight := (Carry{Pack: 100, PackCores: coresFor(small)}); !tight.mayPack(small) || tight.mayPack(accel) {
		t.Error("a machine is packed if, and only if, it fits an empty pack")
	}
}

func TestOnlyACutFromEveryoneSilencesAPack(t *testing.T) {
	for i, order := range []any{
		cut.Command{Cut: &cut.Rule{ID: 3}},
		cut.Command{Cut: &cut.Rule{ID: 3, Roles: []node.Role{node.Dispatcher}}}, cut.Command{Heal: new(3)}, machine.Order{Slow: 2},
	} {
		if line, _ := json.Marshal(order); cutsOff(line) != (i == 0) {
			t.Errorf("%s is misread", line)
		}
	}
}
