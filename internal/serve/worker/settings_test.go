package worker

import (
	"slices"
	"testing"

	"larkspur/internal/base/wire"
)

// promptLoader loads each version at once, and notes the settings that it was given.
type promptLoader struct {
	Loader
	loads   []wire.ModelSettings
	pending []func()
}

func (l *promptLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	l.loads = append(l.loads, v.Settings)
	l.pending = append(l.pending, func() { done(wire.Model{Name: v.Name, Version: v.Version}, nil) })
}

func (l *promptLoader) Unload(_ wire.Model, done func()) { l.pending = append(l.pending, done) }

func TestACopyServesOnlyWithTheSettingsThatItsOrderHas(t *testing.T) {
	l := new(promptLoader)
	s := store{loader: l, memoryGB: 8, inUse: func(uint64) bool { return false }, changed: func() {}}
	order := func(settings wire.ModelSettings) {
		s.follow(wire.Order{Number: s.order.Number + 1, Versions: []wire.Wanted{{Name: "m", Version: "1", MemoryGB: 1, Settings: settings}}})
	}
	settle := func() (serves bool) {
		for ; len(l.pending) > 0; l.pending = l.pending[1:] {
			l.pending[0]()
		}
		return len(s.holdings().Held) == 1
	}
	a, b, c := wire.ModelSettings{PerRow: "a"}, wire.ModelSettings{PerRow: "b"}, wire.ModelSettings{PerRow: "c"}
	order(a)
	order(b) // during the first load
	settle()
	order(wire.ModelSettings{PerRow: "b", SampleFile: "other.json"})
	settle()
	order(c)
	if servedOn := len(s.holdings().Held) > 0; servedOn || !settle() || !slices.Equal(l.loads, []wire.ModelSettings{a, b, c}) {
		t.Errorf("the loads had %+v, and the old copy served on: %v", l.loads, servedOn)
	}
}
