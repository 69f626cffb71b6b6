package xds

import core "github.com/envoyproxy/go-control-plane/envoy/config/core/v3"

// A library whose server has gone asks the next one in its bootstrap file only while it awaits some resource (gRFC A71). So a stopping
// server leaves such a caller a configuration that names endpoints which never come. Open channels go on by the last whole one (A74).
// A new channel waits for the next server's, so a caller can't be kept in that state against a crash.

const (
	// listsField is in the node's metadata of a bootstrap file that has several servers.
	listsField = "larkspur_lists_servers"
	// Such a caller's list of clusters ends with a third, which it can do without if no server answers. Until the farewell, that has
	// the spares' endpoints.
	lastPrefix = "last:"
	// neverSent names the endpoints that never come.
	neverSent = "awaited"
)

func listsServers(node *core.Node) bool { return node.GetMetadata().GetFields()[listsField] != nil }

// Farewell returns the last responses of a server that is stopping.
func (s *Session) Farewell() [][]byte {
	if !s.listsServers || len(s.clusters.names) == 0 {
		return nil
	}
	s.parting = true
	return [][]byte{s.clustersResponse(true)}
}

// lastEndpoints returns the name of the endpoints of a target's third cluster, or nothing if it has none.
func (s *Session) lastEndpoints(target string) string {
	switch {
	case s.parting:
		return neverSent
	case s.listsServers:
		return sparesPrefix + target
	}
	return ""
}
