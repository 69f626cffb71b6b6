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

func TestACallerCanAlwaysTurnToItsServer(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		zone := rapid.SampledFrom([]string{"a", "b", ""})
		v := viewOf(rapid.SliceOfN(zone, 1, 20).Draw(t, "gateways")...)
		for i := range v.Gateways {
			v.Gateways[i].Health = rapid.SampledFrom([]Health{Ready, Silent, NotReady}).Draw(t, "health")
		}
		server, callersZone := serverOf(v), zone.Draw(t, "callers")
		for range rapid.IntRange(1, 10).Draw(t, "count") {
			spares := sharesUpTo(t, subscribe(t, server, callersZone, endpointsType, sparesPrefix), 1)[sparesPrefix]
			if spares[v.Self] == 0 {
				t.Errorf("the spares are %v", spares)
			}
		}
	})
}
