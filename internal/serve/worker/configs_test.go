package worker

import (
	"testing"

	"larkspur/internal/base/wire"
)

// statingLoader's server has the configuration "mine" for every version.
type statingLoader struct {
	Backend
	pending []func()
}

func (*statingLoader) ConfigScope() string            { return "cpu" }
func (*statingLoader) ConfigDigest(wire.Model) string { return "mine" }

func (l *statingLoader) Load(v wire.Wanted, done func(wire.Model, error)) {
	l.pending = append(l.pending, func() { done(wire.Model{Name: v.Name, Version: v.Version}, nil) })
}

func (l *statingLoader) Unload(_ wire.Model, done func()) { l.pending = append(l.pending, done) }

func TestACopyServesOnlyOnceItsOrderHasNamedItsConfiguration(t *testing.T) {
	l := new(statingLoader)
	s := store{loader: l, inUse: func(uint64) bool { return false }, changed: func() {}}
	for i, step := range []struct {
		config         wire.Digests
		saved          bool
		serves, failed bool
	}{
		{}, {config: "mine"}, {config: "mine", saved: true, serves: true}, {serves: true},
		{config: "mine other", saved: true, serves: true}, {config: "other", saved: true, failed: true},
	} {
		v := wire.Wanted{Name: "m", Version: "1", Config: step.config, ConfigSaved: step.saved}
		s.follow(wire.Order{Number: uint64(i + 1), Versions: []wire.Wanted{v}})
		for ; len(l.pending) > 0; l.pending = l.pending[1:] {
			l.pending[0]()
		}
		_, err := s.find(v.Key())
		h := s.holdings()
		if (err == nil) != step.serves || (len(h.Held) == 1) != step.serves || (len(h.Failed) == 1) != step.failed || (h.Configs["m/1"] == "") != step.failed {
			t.Errorf("under order %d, a job gets %v and the report is %+v", i+1, err, h)
		}
	}
	if found := s.holdings().Failed[0].OtherConfig; found != "mine" {
		t.Errorf("the failure gives the digest %q, so the operator can't accept it", found)
	}
}

func TestAMachineWhoseEveryCopyIsRefusedHoldsUpARollingRestart(t *testing.T) {
	l := new(statingLoader)
	s := store{loader: l, inUse: func(uint64) bool { return false }, changed: func() {}}
	for i, saved := range []wire.Digests{"other", "", "mine other"} {
		o := wire.Order{Number: uint64(i + 1)}
		if saved != "" {
			o.Versions = []wire.Wanted{{Name: "m", Version: "1", Config: saved, ConfigSaved: true}}
		}
		s.follow(o)
		for ; len(l.pending) > 0; l.pending = l.pending[1:] {
			l.pending[0]()
		}
		if s.warm != saved.Has("mine") {
			t.Errorf("with the digests %q, it is warm: %v", saved, s.warm)
		}
	}
}
