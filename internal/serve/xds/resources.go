package xds

import (
	"math"
	"slices"
	"strconv"
	"strings"

	cluster "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"
	core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"
	endpoint "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	listener "github.com/envoyproxy/go-control-plane/envoy/config/listener/v3"
	route "github.com/envoyproxy/go-control-plane/envoy/config/route/v3"
	aggregate "github.com/envoyproxy/go-control-plane/envoy/extensions/clusters/aggregate/v3"
	router "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/http/router/v3"
	manager "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// A target is the NAME of xds:///NAME. Its listener sends every call to a cluster that is a list of two others: the caller's
// subset, and then its spares. The library connects to the spares only once the whole subset has failed. A cluster's name is
// one of these prefixes, and the target.
const (
	listPrefix   = "list:"
	subsetPrefix = "subset:"
	sparesPrefix = "spares:"
)

const (
	typePrefix    = "type.googleapis.com/"
	listenerType  = typePrefix + "envoy.config.listener.v3.Listener"
	clusterType   = typePrefix + "envoy.config.cluster.v3.Cluster"
	endpointsType = typePrefix + "envoy.config.endpoint.v3.ClusterLoadAssignment"
)

// encode can't fail, since every string in our messages was read as UTF-8.
func encode(m proto.Message) []byte {
	b, _ := proto.Marshal(m)
	return b
}

func pack(m proto.Message) *anypb.Any {
	return &anypb.Any{TypeUrl: typePrefix + string(proto.MessageName(m)), Value: encode(m)}
}

// newListener asks for no retries, since a library can't tell its caller that an attempt was made.
func newListener(target string) *listener.Listener {
	everyCall := &route.Route{
		Match:  &route.RouteMatch{PathSpecifier: &route.RouteMatch_Prefix{}},
		Action: &route.Route_Route{Route: &route.RouteAction{ClusterSpecifier: &route.RouteAction_Cluster{Cluster: listPrefix + target}}},
	}
	routes := &route.RouteConfiguration{VirtualHosts: []*route.VirtualHost{{Name: "all", Domains: []string{"*"}, Routes: []*route.Route{everyCall}}}}
	return &listener.Listener{Name: target, ApiListener: &listener.ApiListener{ApiListener: pack(&manager.HttpConnectionManager{
		RouteSpecifier: &manager.HttpConnectionManager_RouteConfig{RouteConfig: routes},
		HttpFilters:    []*manager.HttpFilter{{Name: "router", ConfigType: &manager.HttpFilter_TypedConfig{TypedConfig: pack(&router.Router{})}}},
	})}}
}

// targetsOf returns the targets that some clusters belong to, each once.
func targetsOf(clusters []string) (targets []string) {
	for _, name := range clusters {
		if _, target, ok := strings.Cut(name, ":"); ok {
			targets = append(targets, target)
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// newClusters returns a target's three. Ejects says whether the caller's own ejection is on.
// If lastEndpoints names any, the list ends with one more cluster, which has those.
func newClusters(target string, ejects bool, lastEndpoints string) []*anypb.Any {
	own, spares := newCluster(subsetPrefix+target), newCluster(sparesPrefix+target)
	if ejects {
		own.OutlierDetection = ejection
	}
	names, all := []string{own.GetName(), spares.GetName()}, []*anypb.Any{pack(own), pack(spares)}
	if lastEndpoints != "" {
		last := newCluster(lastPrefix + target)
		last.EdsClusterConfig.ServiceName = lastEndpoints
		names, all = append(names, last.GetName()), append(all, pack(last))
	}
	inOrder := &cluster.Cluster_CustomClusterType{
		Name:        "envoy.clusters.aggregate",
		TypedConfig: pack(&aggregate.ClusterConfig{Clusters: names}),
	}
	list := &cluster.Cluster{Name: listPrefix + target, ClusterDiscoveryType: &cluster.Cluster_ClusterType{ClusterType: inOrder}}
	return append(all, pack(list))
}

func newCluster(name string) *cluster.Cluster {
	thisStream := &core.ConfigSource{ConfigSourceSpecifier: &core.ConfigSource_Ads{Ads: &core.AggregatedConfigSource{}}}
	return &cluster.Cluster{
		Name:                 name,
		ClusterDiscoveryType: &cluster.Cluster_Type{Type: cluster.Cluster_EDS},
		EdsClusterConfig:     &cluster.Cluster_EdsClusterConfig{EdsConfig: thisStream},
		// By default a library fails calls by itself once 1,024 are open. Only the gateways know whether there is room.
		CircuitBreakers: &cluster.CircuitBreakers{Thresholds: []*cluster.CircuitBreakers_Thresholds{{MaxRequests: wrapperspb.UInt32(math.MaxInt32)}}},
	}
}

// ejection has a caller drop each gateway at which every call of one judgeAfter has failed (gRFC A50).
var ejection = &cluster.OutlierDetection{
	Interval:                       durationpb.New(judgeAfter),
	BaseEjectionTime:               durationpb.New(ejectFor),
	MaxEjectionTime:                durationpb.New(ejectFor),
	MaxEjectionPercent:             wrapperspb.UInt32(100), // the spares are left
	EnforcingSuccessRate:           wrapperspb.UInt32(0),
	EnforcingFailurePercentage:     wrapperspb.UInt32(100),
	FailurePercentageThreshold:     wrapperspb.UInt32(99),
	FailurePercentageMinimumHosts:  wrapperspb.UInt32(1),
	FailurePercentageRequestVolume: wrapperspb.UInt32(1), // a caller that waits for each call may have no more in a round
}

// newEndpoints makes each gateway a locality, since gRPC weighs those and not endpoints. See Session.renew for the generation.
func newEndpoints(name string, generation int, shares []share) *endpoint.ClusterLoadAssignment {
	all := &endpoint.ClusterLoadAssignment{ClusterName: name}
	for _, s := range shares {
		socket := &core.SocketAddress{Address: s.addr.Addr().String(), PortSpecifier: &core.SocketAddress_PortValue{PortValue: uint32(s.addr.Port())}}
		gateway := &endpoint.Endpoint{Address: &core.Address{Address: &core.Address_SocketAddress{SocketAddress: socket}}}
		all.Endpoints = append(all.Endpoints, &endpoint.LocalityLbEndpoints{
			Locality:            &core.Locality{Region: strconv.Itoa(generation), Zone: s.zone, SubZone: s.name},
			Priority:            s.priority,
			LoadBalancingWeight: wrapperspb.UInt32(s.parts),
			LbEndpoints:         []*endpoint.LbEndpoint{{HostIdentifier: &endpoint.LbEndpoint_Endpoint{Endpoint: gateway}}},
		})
	}
	return all
}
