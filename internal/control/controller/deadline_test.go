package controller

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

func TestTheDefaultDeadlineIsTheDeclaredOneWhateverIsMeasured(t *testing.T) {
	within := func(deadline time.Duration) catalog.Workload {
		return catalog.Workload{Classes: []catalog.Class{{Share: 1, Deadline: deadline}}}
	}
	c, versions := newConfig(), []ModelVersion{{Version: "1", Weight: config.WholeWeight}}
	c.Settings.Workload, c.Settings.Declared = within(20*time.Millisecond), new(within(time.Second))
	c.Settings.Models = []Model{
		{Name: "ranker", Versions: versions},
		{Name: "ads", Versions: versions, Traffic: &Traffic{Workload: within(20 * time.Millisecond), Declared: new(within(2 * time.Second))}},
	}
	s := c.ConfigSnapshot()
	if whole, first, second := s.Defaults().Deadline, s.Models[0].Deadline, s.Models[1].Deadline; whole != time.Second || first != time.Second || second != 2*time.Second {
		t.Errorf("the defaults are %v, and by model %v and %v", whole, first, second)
	}
}
