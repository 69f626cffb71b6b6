package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/control/store"
)

func TestTheDefaultDeadlineIsTheDeclaredOneWhateverIsMeasured(t *testing.T) {
	within := func(deadline time.Duration) catalog.Workload {
		return catalog.Workload{Classes: []catalog.Class{{Share: 1, Deadline: deadline}}}
	}
	c, versions := store.NewConfig(), []store.ModelVersion{{Version: "1", Weight: config.WholeWeight}}
	c.Settings.Workload, c.Settings.Declared = within(20*time.Millisecond), new(within(time.Second))
	c.Settings.Models = []store.Model{
		{Name: "ranker", Versions: versions},
		{Name: "ads", Versions: versions, Traffic: &store.Traffic{Workload: within(20 * time.Millisecond), Declared: new(within(2 * time.Second))}},
	}
	s := c.ConfigSnapshot()
	if whole, first, second := s.Defaults().Deadline, s.Models[0].Deadline, s.Models[1].Deadline; whole != time.Second || first != time.Second || second != 2*time.Second {
		t.Errorf("the defaults are %v, and by model %v and %v", whole, first, second)
	}
}
