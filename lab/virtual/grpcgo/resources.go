package grpcgo

import (
	"cmp"
	"net/netip"
	"slices"

	cluster "github.com/envoyproxy/go-control-plane/envoy/config/cluster/v3"
	assignment "github.com/envoyproxy/go-control-plane/envoy/config/endpoint/v3"
	listener "github.com/envoyproxy/go-control-plane/envoy/config/listener/v3"
	aggregate "github.com/envoyproxy/go-control-plane/envoy/extensions/clusters/aggregate/v3"
	manager "github.com/envoyproxy/go-control-plane/envoy/extensions/filters/network/http_connection_manager/v3"
	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/protobuf/proto"
)

func typeOf(m proto.Message) string { return "type.googleapis.com/" + string(proto.MessageName(m)) }

var (
	listenerType, clusterType = typeOf(new(listener.Listener)), typeOf(new(cluster.Cluster))
	assignmentType            = typeOf(new(assignment.ClusterLoadAssignment))
	resourceTypes             = []string{listenerType, clusterType, assignmentType}
)

// unpack panics on bytes that aren't such a message, which is a bug in the server.
func unpack[M any, P interface {
	*M
	proto.Message
}](b []byte) P {
	m := P(new(M))
	if err := proto.Unmarshal(b, m); err != nil {
		panic("the xDS server has sent a bad message: " + err.Error())
	}
	return m
}

// resources is what a channel has learnt by xDS. It follows the chain from its listener to clusters, and from those to endpoints.
type resources struct {
	names       map[string][]string // that it subscribes to, by type
	root        string              // the cluster that the listener sends every call to
	clusters    map[string]*cluster.Cluster
	assignments map[string]*assignment.ClusterLoadAssignment
}

func newResources(target string) resources {
	return resources{
		names:    map[string][]string{listenerType: {target}},
		clusters: map[string]*cluster.Cluster{}, assignments: map[string]*assignment.ClusterLoadAssignment{},
	}
}

// store ignores resources that haven't been asked for.
func (r *resources) store(response *discovery.DiscoveryResponse) {
	kind := response.GetTypeUrl()
	for _, packed := range response.GetResources() {
		switch b := packed.GetValue(); kind {
		case listenerType:
			routes := unpack[manager.HttpConnectionManager](unpack[listener.Listener](b).GetApiListener().GetApiListener().GetValue()).GetRouteConfig()
			r.root = routes.GetVirtualHosts()[0].GetRoutes()[0].GetRoute().GetCluster()
		case clusterType:
			if c := unpack[cluster.Cluster](b); slices.Contains(r.names[kind], c.GetName()) {
				r.clusters[c.GetName()] = c
			}
		case assignmentType:
			if a := unpack[assignment.ClusterLoadAssignment](b); slices.Contains(r.names[kind], a.GetClusterName()) {
				r.assignments[a.GetClusterName()] = a
			}
		}
	}
}

// resolve returns the priorities, which count only if they are complete (gRFC A74), and the types whose names have changed.
func (r *resources) resolve() (levels []level, changed []string, complete bool) {
	wanted := map[string][]string{}
	complete = true
	var visit func(name string)
	visit = func(name string) {
		wanted[clusterType] = append(wanted[clusterType], name)
		switch c := r.clusters[name]; {
		case c == nil:
			complete = false
		case c.GetClusterType() != nil:
			for _, member := range unpack[aggregate.ClusterConfig](c.GetClusterType().GetTypedConfig().GetValue()).GetClusters() {
				visit(member)
			}
		default:
			service := cmp.Or(c.GetEdsClusterConfig().GetServiceName(), name)
			wanted[assignmentType] = append(wanted[assignmentType], service)
			complete = complete && r.assignments[service] != nil
			levels = append(levels, levelsOf(c, r.assignments[service])...)
		}
	}
	visit(r.root)
	for _, kind := range resourceTypes[1:] {
		if !slices.Equal(wanted[kind], r.names[kind]) {
			r.names[kind], changed = wanted[kind], append(changed, kind)
		}
	}
	return levels, changed, complete
}

func levelsOf(c *cluster.Cluster, a *assignment.ClusterLoadAssignment) (levels []level) {
	for _, l := range a.GetEndpoints() {
		for len(levels) <= int(l.GetPriority()) {
			levels = append(levels, level{cluster: c.GetName(), ejection: c.GetOutlierDetection()})
		}
		id, socket := l.GetLocality(), l.GetLbEndpoints()[0].GetEndpoint().GetAddress().GetSocketAddress()
		at := &levels[l.GetPriority()]
		at.localities = append(at.localities, locality{
			id:     id.GetRegion() + "/" + id.GetZone() + "/" + id.GetSubZone(),
			addr:   netip.AddrPortFrom(netip.MustParseAddr(socket.GetAddress()), uint16(socket.GetPortValue())),
			weight: l.GetLoadBalancingWeight().GetValue(),
		})
	}
	return levels
}
