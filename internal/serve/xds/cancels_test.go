package xds

import (
	"net/netip"
	"testing"
	"time"
)

func TestACancelledCallQuickensOnlyTheHeartbeatsOfItsHost(t *testing.T) {
	own, other, gateway := netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2"), netip.MustParseAddr("192.0.2.3")
	for _, c := range []struct {
		gateway string
		host    netip.Addr
		want    int
	}{{"0", own, 80}, {"0", other, 2}, {"1", own, 2}} {
		server := serverOf(viewOf("a", "b"))
		server.SetCancelling(map[string]uint64{c.gateway: HostBits(c.host, gateway)})
		s, beats := subscribe(t, server, "a", endpointsType, subsetPrefix), 0
		s.caller.Host = HostBits(own, gateway)
		for now := start; now.Sub(start) < 2*retryEvery; now = now.Add(50 * time.Millisecond) {
			if err := s.Receive(request("", clusterType, s.awaitedNonce, subsetPrefix)); err != nil {
				t.Fatal(err)
			}
			beats += len(s.Poll(now)) / 2
		}
		if beats != c.want {
			t.Errorf("%+v: there were %d heartbeats", c, beats)
		}
	}
}
