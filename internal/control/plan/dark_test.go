package plan

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
)

func TestANewLeaderAvoidsAZoneWithSilentDispatchersAndNoMachine(t *testing.T) {
	c := &catalog.Catalog{Types: []catalog.Type{{Name: "box/a", Zone: "a"}, {Name: "box/b", Zone: "b"}}}
	present, healthy := []Presence{{Rentable: true}, {Rentable: true, Answering: true}}, Pool{"box/b": 3}
	var o Outages
	o.SetSilent(c, map[string]bool{"a": true, "b": false}, healthy, time.Second)
	if v := o.Judge(c, present, time.Second); !v[0].Avoid || !v[0].Probe || v[1].Avoid {
		t.Errorf("the verdicts are %+v", v)
	}
	o.SetSilent(c, map[string]bool{"a": false, "b": false}, healthy, 2*time.Second)
	if v := o.Judge(c, present, 2*time.Second); v[0].Avoid {
		t.Errorf("once it is back, the verdicts are %+v", v)
	}
}
