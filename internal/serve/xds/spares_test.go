package xds

import (
	"testing"

	"pgregory.net/rapid"
)

// A caller whose server is lost with its zone hears no more, so its spares must already be elsewhere.
func TestACallersSparesOutlastItsServersZone(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := rapid.SampledFrom([]string{"a", "b", "c", ""})
		more := rapid.SliceOfN(zone, 0, 12).Draw(t, "more gateways")
		v := viewOf(append([]string{"a", "b"}, more...)...)
		caller := subscribe(t, serverOf(v), zone.Draw(t, "caller"), endpointsType, sparesPrefix)
		spares := sharesOf(t, caller)[sparesPrefix]
		if len(spares) == 0 {
			t.Error("it has no spares")
		}
		for _, w := range v.Gateways {
			if w.Zone == "a" && spares[w.Name] > 0 {
				t.Errorf("spare %s is in the server's zone", w.Name)
			}
		}
	})
}
