package gateway

import (
	"testing"
	"time"

	"larkspur/internal/serve/registrar"
)

func TestAGatewaysLastIDsExpireOnlyIfItStopsInGoodOrder(t *testing.T) {
	for name, isOrderly := range map[string]bool{"it stops": true, "it is killed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := stage(t)
			if got := s.ask("last"); got != responded {
				t.Fatalf("the first attempt ended %q", got)
			}
			if isOrderly {
				s.node.Post(s.forwarder.close)
				s.RunFor(time.Second)
			}
			s.node.Kill()
			s.RunFor(registrar.LongestMemory)
			if got := s.refusing.stage("next").ask("last"); (got == responded) != isOrderly {
				t.Errorf("after the memory, the ID ended %q", got)
			}
		})
	}
}
