package scenario

import (
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
)

func TestASlowHostNamesItsVictimsFactorAndLength(t *testing.T) {
	read := func(event string) (*Scenario, error) {
		text := strings.Replace(sample, "slow: {type: mid, share: 0.2, factor: 1.4, for: 5s}", "slow_host: "+event, 1)
		s := new(Scenario)
		return s, input.ReadYAML(input.Bytes("s.yaml", []byte(text)), func(v input.Value) { s.read(v, true) })
	}
	s, err := read("{role: dispatcher, count: 2, factor: 3, for: 5s}")
	if err != nil {
		t.Fatal(err)
	}
	survivesJSON(t, s)
	var got []SlowHost
	for _, e := range s.Scale(0.5).Events {
		if e.SlowHost != nil {
			got = append(got, *e.SlowHost)
		}
	}
	if want := (SlowHost{Victims{Role: node.Dispatcher, Count: 2}, 3, 5 * time.Second}); len(got) != 1 || got[0] != want {
		t.Errorf("got %+v", got)
	}
	for event, want := range map[string]string{
		"{role: dispatcher, count: 1, factor: 0, for: 5s}": "factor", "{role: dispatcher, factor: 2, for: 5s}": "count", "{role: worker, share: 1, factor: 2}": "for",
	} {
		if _, err := read(event); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", event, err)
		}
	}
}
