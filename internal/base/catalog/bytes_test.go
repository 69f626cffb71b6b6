package catalog

import (
	"fmt"
	"strings"
	"testing"
)

func TestNetworkLimits(t *testing.T) {
	const text = `{name: c, dispatcher_network_gbit_s: %v, types: [{name: a, usd_per_hour: 1, curve: [[1, 1]], network_gbit_s: %v}]}`
	c, err := Parse("c.yaml", fmt.Appendf(nil, text, 12.5, 0.75))
	if err != nil || c.DispatcherNetwork.BytesPerSecond() != 1_562_500_000 || c.Types[0].Network != 0.75 {
		t.Errorf("got %+v, %v", c, err)
	}
	for _, bad := range []any{0, -1, "10G"} {
		if _, err := Parse("c.yaml", fmt.Appendf(nil, text, 1, bad)); err == nil || !strings.Contains(err.Error(), "network_gbit_s") {
			t.Errorf("%v: got %v", bad, err)
		}
	}
}
