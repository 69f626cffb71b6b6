package xds

import (
	"fmt"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	cluster "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"
	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	endpoint "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"pgregory.net/rapid"

	"larkspur/internal/base/config"
)

var start = time.Unix(1000, 0)

// viewOf has a ready gateway of weight 1 in each of those zones. They are named from "0" on, and the first is the server.
func viewOf(zones ...string) *View {
	v := &View{Self: "0", Snapshot: &config.Snapshot{}}
	for i, zone := range zones {
		addr := netip.AddrPortFrom(netip.IPv6Loopback(), uint16(1+i))
		v.Gateways = append(v.Gateways, Gateway{Name: fmt.Sprint(i), Zone: zone, Addr: addr, Weight: 1})
		v.Snapshot.Membership.Dispatchers = append(v.Snapshot.Membership.Dispatchers, config.Dispatcher{Name: fmt.Sprint(i)})
	}
	return v
}

func serverOf(v *View) *Server {
	s := new(Server)
	s.Update(v, start)
	return s
}

func request(zone, typeURL, nonce string, names ...string) []byte {
	return encode(&discovery.DiscoveryRequest{Node: &core.Node{Locality: &core.Locality{Zone: zone}}, TypeUrl: typeURL, ResponseNonce: nonce, ResourceNames: names})
}

func subscribe(t rapid.TB, s *Server, zone, typeURL string, names ...string) *Session {
	session, err := s.Open(Caller{Trusted: true})
	if err == nil {
		err = session.Receive(request(zone, typeURL, "", names...))
	}
	if err != nil {
		t.Fatal(err)
	}
	return session
}

func decode[M proto.Message](t rapid.TB, b []byte, m M) M {
	if err := proto.Unmarshal(b, m); err != nil {
		t.Fatal(err)
	}
	return m
}

// sharesOf returns each gateway's part of the load, in each cluster of the response that is due, if one is.
func sharesOf(t rapid.TB, s *Session) map[string]map[string]float64 { return sharesUpTo(t, s, 0) }

// sharesUpTo also has the gateways that a caller turns to later, up to a priority.
func sharesUpTo(t rapid.TB, s *Session, priority uint32) map[string]map[string]float64 {
	all := map[string]map[string]float64{}
	for _, r := range decode(t, slices.Concat(s.Poll(start)...), new(discovery.DiscoveryResponse)).GetResources() {
		list, shares := decode(t, r.GetValue(), new(endpoint.ClusterLoadAssignment)), map[string]float64{}
		for _, l := range list.GetEndpoints() {
			if l.GetPriority() <= priority {
				shares[l.GetLocality().GetSubZone()] = float64(l.GetLoadBalancingWeight().GetValue()) / wholeShare
			}
		}
		all[list.GetClusterName()] = shares
	}
	return all
}

func TestWhichGatewaysACallerGets(t *testing.T) {
	for name, c := range map[string]struct {
		zone, target   string
		health         []Health
		subset, spares string
	}{
		"no zone":                     {subset: "01234", spares: "234"},
		"an unknown zone":             {zone: "z", subset: "01234", spares: "234"},
		"the server's zone":           {zone: "a", subset: "01", spares: "234"},
		"another zone":                {zone: "b", subset: "23", spares: "23"},
		"one of its zone is draining": {zone: "b", health: []Health{2: NotReady}, subset: "3", spares: "3"},
		"its zone is silent":          {zone: "b", health: []Health{2: Silent, 3: Silent}, subset: "014", spares: "4"},
		"the server is cut off":       {health: []Health{NotReady, Silent, Silent, Silent, Silent}, subset: "1234", spares: "234"},
		"a small model":               {target: "ads", subset: "34", spares: "234"},
		"a small model in its zone":   {zone: "b", target: "ads", subset: "3", spares: "23"},
		"a small model elsewhere":     {zone: "a", target: "ads", subset: "01", spares: "234"},
	} {
		v := viewOf("a", "a", "b", "b", "c")
		v.Snapshot.Models = []config.Model{{Name: "ads", Versions: []config.ModelVersion{{Version: "1", Weight: config.WholeWeight}, {Version: "2"}}}}
		v.Snapshot.Membership.Layouts = map[string]config.Layout{"ads/1": {Slot: 1, Cells: 2}}
		for i, h := range c.health {
			v.Gateways[i].Health = h
		}
		got := sharesOf(t, subscribe(t, serverOf(v), c.zone, endpointsType, subsetPrefix+c.target, sparesPrefix+c.target))
		for prefix, want := range map[string]string{subsetPrefix: c.subset, sparesPrefix: c.spares} {
			if names := strings.Join(slices.Sorted(maps.Keys(got[prefix+c.target])), ""); names != want {
				t.Errorf("%s: %s is %s, want %s", name, prefix, names, want)
			}
		}
	}
}

func TestCallersLoadTheGatewaysByWeightOverFewConnections(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		gateways := rapid.IntRange(1, 100).Draw(t, "gateways")
		callers := rapid.IntRange(1+gateways/5, 200).Draw(t, "callers")
		v, total := viewOf(make([]string, gateways)...), 0.0
		for i := range v.Gateways {
			v.Gateways[i].Weight = rapid.Float64Range(1, 2.5).Draw(t, "weight")
			total += v.Gateways[i].Weight
		}
		server := serverOf(v)
		var sessions []*Session
		told := map[*Session]map[string]map[string]float64{}
		for range callers + 1 {
			s := subscribe(t, server, "", endpointsType, subsetPrefix)
			sessions, told[s] = append(sessions, s), sharesOf(t, s)
		}
		sessions[0].Close()
		loads, connections := map[string]float64{}, 0
		for _, s := range sessions[1:] {
			s.shared = start.Add(-time.Duration(callers) * reseatGap)
			maps.Copy(told[s], sharesOf(t, s))
			for name, share := range told[s][subsetPrefix] {
				loads[name] += share / float64(callers)
				connections++
			}
		}
		if connections > (subsetSize+1)*callers+2*gateways {
			t.Errorf("there are %d connections", connections)
		}
		for _, w := range v.Gateways {
			if ratio := loads[w.Name] / (w.Weight / total); math.Abs(ratio-1) > 0.06 {
				t.Errorf("gateway %s has %v of its due", w.Name, ratio)
			}
		}
	})
}

func TestAStandbyReadsAsMuchAsTheMeanCell(t *testing.T) {
	v := viewOf("", "", "")
	v.Gateways[0].Weight, v.Gateways[1].Weight, v.Gateways[2].Weight = 30, 10, 0
	got := sharesOf(t, subscribe(t, serverOf(v), "", endpointsType, subsetPrefix))[subsetPrefix]
	if !maps.Equal(got, map[string]float64{"0": 0.5, "1": 0.165, "2": 0.335}) {
		t.Error(got)
	}
}

func TestALostGatewayIsToldAtOnceAndANewWeightLater(t *testing.T) {
	first := viewOf("", "")
	for name, c := range map[string]struct {
		weight float64
		health Health
		after  time.Duration
		told   bool
	}{
		"silent":         {1, Silent, 0, true},
		"a small change": {1.02, Ready, reweighEvery, false},
		"a large one":    {2, Ready, reweighEvery, true},
		"too soon":       {2, Ready, 0, false},
	} {
		server := serverOf(first)
		s := subscribe(t, server, "", endpointsType, subsetPrefix)
		s.Poll(start)
		next := &View{Self: first.Self, Snapshot: first.Snapshot, Gateways: slices.Clone(first.Gateways)}
		next.Gateways[1].Weight, next.Gateways[1].Health = c.weight, c.health
		server.Update(next, start.Add(c.after))
		if told := len(s.Poll(start.Add(c.after))) > 0; told != c.told {
			t.Errorf("%s: told is %v", name, told)
		}
	}
}

func TestAHeartbeatEndsWithEjectionOnAndWaitsForItsAcknowledgement(t *testing.T) {
	s := subscribe(t, serverOf(viewOf("")), "", clusterType, subsetPrefix)
	for now := start; now.Sub(start) < 5*time.Second; now = now.Add(time.Second) {
		var ejects []bool
		var response discovery.DiscoveryResponse
		for _, b := range s.Poll(now) {
			c := decode(t, decode(t, b, &response).GetResources()[0].GetValue(), new(cluster.Cluster))
			ejects = append(ejects, c.GetOutlierDetection() != nil)
		}
		if again := s.Poll(now.Add(2 * beatEvery)); !slices.Equal(ejects, []bool{false, true}) || again != nil {
			t.Fatalf("ejection was %v, and %d responses followed", ejects, len(again))
		}
		if err := s.Receive(request("", clusterType, response.GetNonce(), subsetPrefix)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestHeartbeatsAreQuickOnlyWhileOneOfTheCallersGatewaysErrs(t *testing.T) {
	for erring, want := range []int{80, 2} {
		v := viewOf("a", "b")
		v.Gateways[erring].Erring = true
		s, beats := subscribe(t, serverOf(v), "a", endpointsType, subsetPrefix), 0
		for now := start; now.Sub(start) < 2*retryEvery; now = now.Add(50 * time.Millisecond) {
			if err := s.Receive(request("", clusterType, s.awaitedNonce, subsetPrefix)); err != nil {
				t.Fatal(err)
			}
			beats += len(s.Poll(now)) / 2
		}
		if beats != want {
			t.Errorf("with gateway %d erring, there were %d heartbeats, want %d", erring, beats, want)
		}
	}
}

func TestAServerThatWakesEndsEjectionsAndHasTheBalancerRebuilt(t *testing.T) {
	s := subscribe(t, serverOf(viewOf("")), "", endpointsType, subsetPrefix)
	regionAt := func(now time.Time) string {
		if err := s.Receive(request("", clusterType, s.awaitedNonce, subsetPrefix)); err != nil {
			t.Fatal(err)
		}
		responses := s.Poll(now)
		if len(responses) != 3 {
			t.Fatalf("%d responses are not a heartbeat and the endpoints", len(responses))
		}
		list := decode(t, responses[2], new(discovery.DiscoveryResponse)).GetResources()[0]
		return decode(t, list.GetValue(), new(endpoint.ClusterLoadAssignment)).GetEndpoints()[0].GetLocality().GetRegion()
	}
	if before, after := regionAt(start), regionAt(start.Add(time.Second)); before == after {
		t.Errorf("the locality is still in %q", after)
	}
}

func TestAnOlderListOfNamesDeletesNoCluster(t *testing.T) {
	s := subscribe(t, serverOf(viewOf("")), "", clusterType, "list:x", "subset:x")
	if got := decode(t, s.Poll(start)[0], new(discovery.DiscoveryResponse)).GetResources(); len(got) != 3 {
		t.Errorf("the response has %d clusters", len(got))
	}
}

func TestASessionKeepsToItsLimits(t *testing.T) {
	if _, err := new(Server).Open(Caller{Trusted: true}); status.Code(err) != codes.Unavailable {
		t.Errorf("a server with no view gave %v", err)
	}
	s := subscribe(t, serverOf(viewOf(make([]string, 500)...)), "", endpointsType, subsetPrefix)
	if n := len(sharesOf(t, s)[subsetPrefix]); n > maxSubset || n < maxSubset-1 {
		t.Errorf("a lone caller got %d gateways", n)
	}
	answers := 1
	for i := range 1000 {
		if err := s.Receive(request("", listenerType, "", fmt.Sprint(i))); err != nil {
			t.Fatal(err)
		}
		answers += len(s.Poll(start))
	}
	if later := len(s.Poll(start.Add(beatEvery))); answers != answersPerBeat || later != 1 {
		t.Errorf("%d answers came at once, and %d later", answers, later)
	}
	if err := s.Receive(request("", listenerType, "", make([]string, MaxTargets+1)...)); status.Code(err) != codes.ResourceExhausted {
		t.Errorf("too many targets gave %v", err)
	}
}

func TestAnAdvertisedNameBecomesAnAddress(t *testing.T) {
	var a Addresses
	if _, ok := a.Resolve("", start); ok {
		t.Error("a dispatcher without a gRPC port has an address")
	}
	for limit := time.Now().Add(10 * time.Second); time.Now().Before(limit); time.Sleep(time.Millisecond) {
		if addr, ok := a.Resolve("localhost:8001", start); ok && addr.Addr().IsLoopback() && addr.Port() == 8001 {
			return
		}
	}
	t.Error("localhost was not resolved")
}

func FuzzSession(f *testing.F) {
	f.Add(request("a", endpointsType, "", "subset:x", "spares:y"), request("b", endpointsType, "1", "subset:y", "subset:y"))
	f.Add(request("", listenerType, "", "x"), request("", clusterType, "", "list:x", "subset:x", "other"))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		server := serverOf(viewOf("a", "b"))
		s, _ := server.Open(Caller{Trusted: true})
		for _, message := range [][]byte{first, second} {
			if s.Receive(message) != nil {
				break
			}
			for _, b := range s.Poll(start) {
				decode(t, b, new(discovery.DiscoveryResponse))
			}
		}
		s.Close()
		if server.HasSessions() || len(server.groups) > 0 {
			t.Errorf("the server still holds %v", server.groups)
		}
	})
}

func BenchmarkHeartbeat(b *testing.B) {
	names := []string{"list:larkspur", "spares:larkspur", "subset:larkspur"}
	s, acknowledgement := subscribe(b, serverOf(viewOf("")), "", clusterType, names...), request("", clusterType, "", names...)
	for b.Loop() {
		for range s.heartbeat() {
			_ = s.Receive(acknowledgement)
		}
	}
}
