package xds

import (
	"bytes"
	"maps"
	"net"
	"net/netip"
	"slices"
	"testing"
	"time"

	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/protobuf/types/known/structpb"

	"larkspur/internal/base/config"
)

func TestACallerWithoutTheKeyLearnsNothingOfZonesModelsOrWeights(t *testing.T) {
	told := func(v *View, key string) ([]byte, error) {
		s, _ := serverOf(v).Open(Caller{Key: "key"})
		node := &core.Node{Locality: &core.Locality{Zone: "b"}, Metadata: &structpb.Struct{Fields: map[string]*structpb.Value{KeyField: structpb.NewStringValue(key)}}}
		err := s.Receive(encode(&discovery.DiscoveryRequest{Node: node, TypeUrl: endpointsType, ResourceNames: []string{subsetPrefix + "ads", sparesPrefix + "ads"}}))
		return slices.Concat(s.Poll(start)...), err
	}
	plain, rich := viewOf("", "", "", ""), viewOf("a", "b", "b", "c")
	rich.Snapshot.Models = []config.Model{{Name: "ads", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}}}}
	rich.Snapshot.Membership.Layouts = map[string]config.Layout{"ads/1": {Slot: 1, Cells: 2}}
	rich.Gateways[3].Weight, rich.Gateways[3].Name = 5, "secret"
	for key, alike := range map[string]bool{"": true, "wrong": true, "key": false} {
		first, _ := told(plain, key)
		if second, err := told(rich, key); err != nil || len(second) == 0 || bytes.Equal(first, second) != alike {
			t.Errorf("with the key %q, it is told %q and %q, and %v", key, first, second, err)
		}
	}
}

func TestACallerThatKeepsChangingItsTargetGivesIdleSessionsLittleWork(t *testing.T) {
	const span = 20 * time.Second
	server := serverOf(viewOf(make([]string, 11)...))
	var sessions []*Session
	for range 2000 {
		s := subscribe(t, server, "", endpointsType, subsetPrefix+"a")
		s.Poll(start)
		s.TakeWork()
		sessions = append(sessions, s)
	}
	var work time.Duration
	for i := range int(span / (100 * time.Millisecond)) {
		_ = sessions[0].Receive(request("", endpointsType, "", subsetPrefix+[]string{"b", "a"}[i%2]))
		for _, s := range sessions {
			s.Poll(start.Add(time.Duration(i) * 100 * time.Millisecond))
			work += s.TakeWork()
		}
	}
	if work > span/50 {
		t.Errorf("they have taken %v in %v", work, span)
	}
}

func TestACallerOnAnotherHostIsGivenNoLoopbackAddress(t *testing.T) {
	v, reached := viewOf("a", "a"), netip.MustParseAddr("10.0.0.1")
	v.Gateways[0].Addr, v.Gateways[1].Addr = netip.MustParseAddrPort("127.0.1.1:8001"), netip.MustParseAddrPort("10.0.0.2:8001")
	s := subscribe(t, serverOf(v), "a", endpointsType, subsetPrefix+"a", sparesPrefix+"a")
	s.caller.Reached = reached
	s.Poll(start)
	for _, share := range slices.Concat(slices.Collect(maps.Values(s.shares))...) {
		if share.addr.Addr().IsLoopback() || (share.name == "0") != (share.addr.Addr() == reached) {
			t.Errorf("gateway %s is at %v", share.name, share.addr)
		}
	}
	found := []netip.Addr{netip.MustParseAddr("172.31.0.5"), netip.MustParseAddr("172.17.0.1")}
	own := []net.Addr{&net.IPNet{IP: net.ParseIP("172.17.0.1")}, &net.IPNet{IP: net.ParseIP("172.31.0.5")}}
	if got := choose(found, own); !got.IsLoopback() {
		t.Errorf("a name for all of this host's interfaces gives %v", got)
	}
}

func TestManyPausesHaveACallerBuildOnlyAFewBalancers(t *testing.T) {
	s := subscribe(t, serverOf(viewOf("a", "a")), "", endpointsType, subsetPrefix+"a")
	for i := range 100 {
		s.Poll(start.Add(time.Duration(i) * time.Second))
	}
	if s.generation > 3 {
		t.Errorf("it has built %d", s.generation)
	}
}

func TestACallerWithoutTheKeyLearnsOfNoOtherGatewayUntilItsHostShowsAToken(t *testing.T) {
	v := viewOf("a", "b", "c")
	s, _ := serverOf(v).Open(Caller{Key: "key"})
	_ = s.Receive(request("b", endpointsType, "", subsetPrefix, sparesPrefix))
	for _, want := range v.Gateways[:2] { // the server, and then its zone's
		told := sharesOf(t, s)
		for _, cluster := range []string{subsetPrefix, sparesPrefix} {
			if !maps.Equal(told[cluster], map[string]float64{want.Addr.String(): 1}) {
				t.Errorf("it is told %v, and not only of %v", told, want.Addr)
			}
		}
		s.Vouch()
	}
}
