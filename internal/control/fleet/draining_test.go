package fleet

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/store"
)

func TestADrainWaitsForTheLongestDeadlineOfAnyModel(t *testing.T) {
	var s store.Settings
	s.Models = []store.Model{{Name: "ranker"}, {Name: "slow", Traffic: &store.Traffic{Workload: catalog.Workload{Classes: []catalog.Class{{Deadline: 10 * time.Second}}}}}}
	if timeout := drainTimeout(&s); timeout < 20*time.Second {
		t.Errorf("a drain ends after %v", timeout)
	}
}
