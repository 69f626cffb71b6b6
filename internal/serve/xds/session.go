package xds

import (
	"maps"
	"slices"
	"strconv"
	"time"

	discovery "github.com/envoyproxy/go-control-plane/envoy/service/discovery/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/anypb"
)

// Method is the path of the gRPC stream that a Session serves.
const Method = discovery.AggregatedDiscoveryService_StreamAggregatedResources_FullMethodName

// Callers need no token, so these limits bound what a session takes whatever it is sent.
const (
	// MaxTargets is how many targets one stream may ask for.
	MaxTargets = 16
	// SessionBytes is about the most that a session holds, with messages that wait to leave, if no request has over 4 KiB.
	SessionBytes = 96 << 10
	// answersPerBeat is how often in a beatEvery a caller is answered at once. A new target takes four answers.
	answersPerBeat = 16
	// A session is small while the names that it has asked for have smallBytes together, and are those of smallTargets.
	smallBytes, smallTargets = 2 << 10, 2
	// resourceWork is about the CPU that it takes to work out one target's shares, or to encode one resource.
	resourceWork = 10 * time.Microsecond
	// Each caller that comes or goes moves the seats of all in its group. So a session follows changes of seats and weights only
	// once in reseatGap for each seat that its server has, and all together take about a fiftieth of a core.
	reseatGap = 2 * time.Millisecond
)

// MayEject reports whether a caller is likely to eject a gateway for that many failures in a row, the last of which came so long
// after the answer before it. One is enough for a caller that is too quiet to have a success in the same round.
func MayEject(failures int, sinceLastAnswer time.Duration) bool {
	return failures > 1 || sinceLastAnswer > LoneAfter
}

const (
	// beatEvery is the least time between heartbeats. A gateway polls every 50 ms, so they are 250 ms apart.
	beatEvery = 225 * time.Millisecond
	// retryEvery is the most, and so how often a caller tries a gateway again that it alone can't reach.
	retryEvery = 10 * time.Second
	// renewEvery is how often a caller builds a new balancer, which in grpc-go opens new connections.
	renewEvery = 10 * time.Minute
	// maxEarlyRenewals come in between, after pauses. Before gRFC A115, a library keeps each old balancer's connections for 15 minutes.
	maxEarlyRenewals = 2
	// judgeAfter is how long after the last heartbeat a caller judges its gateways, and then how often. The first round has
	// calls from before the fault, so a frozen gateway is ejected in the second.
	judgeAfter = 350 * time.Millisecond
	// ejectFor outlasts the 320 s in which a library's keepalive gives up a silent server, and finds another. A gateway
	// that came back any sooner would cost its share again. Any heartbeat ends an ejection.
	ejectFor = 6 * time.Minute
)

// Session is one caller's stream of requests and responses. Use it on one goroutine.
type Session struct {
	server  *Server
	caller  Caller
	vouched bool
	zone    string
	named   bool // the first request has come, which alone names the zone

	listsServers, parting bool // see fallback.go

	listeners, clusters, endpoints subscription

	groups        []group            // that it has joined
	shares        map[string][]share // as last sent, by cluster
	changes, news uint64             // the server's counts when those were worked out
	shared        time.Time          // when that was
	work          time.Duration      // see TakeWork
	nonce         uint64

	generation int       // see renew
	renewed    time.Time // when the last was that no pause caused
	early      int       // renewals since

	used         []string // the gateways of its subsets
	erring       bool     // one of them is
	beaten       time.Time
	polled       time.Time
	allowed      time.Time // when answers was last reset
	answers      int
	awaitedNonce string // of a heartbeat that the caller has yet to acknowledge
	awaitedSince time.Time
}

// subscription is the resources of one type that a caller has asked for.
type subscription struct {
	names []string // sorted
	owed  bool     // they have changed since the last response
}

// Open starts a session, which must be closed. It fails while the server has no view, so that the caller tries another.
func (s *Server) Open(caller Caller) (*Session, error) {
	if s.view.Load() == nil {
		return nil, status.Error(codes.Unavailable, "this server knows of no gateway; only a dispatcher that has its configuration serves xDS")
	}
	s.sessions.Add(1)
	return &Session{server: s, caller: caller}, nil
}

// Close gives the caller's seats to the others.
func (s *Session) Close() {
	s.regroup(nil)
	s.server.sessions.Add(-1)
}

// Small reports whether the session holds no more than a stock caller's does, which is a small part of SessionBytes.
func (s *Session) Small() bool {
	bytes := len(s.zone)
	for _, name := range slices.Concat(s.listeners.names, s.clusters.names, s.endpoints.names) {
		bytes += len(name)
	}
	targets := max(len(s.listeners.names), len(targetsOf(s.clusters.names)), len(targetsOf(s.endpoints.names)))
	return bytes <= smallBytes && targets <= smallTargets
}

// TakeWork returns an estimate of the CPU that Poll has taken since the last call.
func (s *Session) TakeWork() time.Duration {
	work := s.work
	s.work = 0
	return work
}

// Receive takes a request. An error is a gRPC status, with which the stream must end.
func (s *Session) Receive(message []byte) error {
	var request discovery.DiscoveryRequest
	if err := proto.Unmarshal(message, &request); err != nil {
		return status.Error(codes.InvalidArgument, "a discovery request can't be decoded: "+err.Error())
	}
	if !s.named {
		s.named = true
		s.introduce(request.GetNode())
	}
	names := request.GetResourceNames()
	switch request.GetTypeUrl() {
	case listenerType:
		return s.listeners.set(names, len(names))
	case clusterType:
		if request.GetResponseNonce() == s.awaitedNonce {
			s.awaitedNonce = ""
		}
		return s.clusters.set(names, len(targetsOf(names)))
	case endpointsType:
		return s.endpoints.set(names, len(targetsOf(names)))
	}
	return nil // the protocol has a server ignore the types that it doesn't serve
}

func (s *subscription) set(names []string, targets int) error {
	if targets > MaxTargets || len(names) > 4*MaxTargets {
		return status.Errorf(codes.ResourceExhausted, "a stream may ask for %d xDS targets; one that names no model reaches them all", MaxTargets)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	if !slices.Equal(names, s.names) {
		s.names, s.owed = names, true
	}
	return nil
}

// Poll returns the responses that are due, which must be written all at once. Call it after each request and every 50 ms, but
// not while the last responses wait to leave.
func (s *Session) Poll(now time.Time) (responses [][]byte) {
	// After a pause of this server, the caller has most likely ejected its gateway.
	wasPaused := now.Sub(s.polled) > judgeAfter
	if now.Sub(s.renewed) >= renewEvery {
		s.renewed, s.early = now, 0
		s.renew()
	} else if wasPaused && s.early < maxEarlyRenewals {
		s.early++
		s.renew()
	}
	if wasPaused {
		s.beaten = time.Time{}
	}
	s.polled = now
	beatDue := now.Sub(s.beaten) >= s.beatGap()
	if now.Sub(s.allowed) >= beatEvery {
		s.allowed, s.answers = now, 0
	}
	if s.answers >= answersPerBeat {
		return nil
	}
	if s.listeners.owed {
		responses = append(responses, s.listenersResponse())
	}
	// A caller that is paused would otherwise wake to a long queue of heartbeats.
	listening := len(s.clusters.names) > 0 && s.awaitedNonce == ""
	if s.clusters.owed || (beatDue && listening) {
		s.beaten, s.awaitedSince = now, now
		responses = append(responses, s.heartbeat()...)
	}
	if s.endpoints.owed {
		s.regroup(s.endpoints.names)
	}
	isAway := s.awaitedNonce != "" && now.Sub(s.awaitedSince) > retryEvery // updates would fill its socket, and so have it closed
	if (s.endpoints.owed || !isAway) && s.reshare(now) {
		responses = append(responses, s.endpointsResponse())
	}
	s.listeners.owed, s.clusters.owed, s.endpoints.owed = false, false, false
	if len(responses) > 0 {
		s.answers++
	}
	return responses
}

// renew renames the caller's localities, for which its library builds a new balancer. grpc-go 1.86 counts a gateway as ejected
// a second time when the calls that were open there fail, and takes only one off when it returns. So after a few ejections a
// balancer has room for only one at a time, and could not leave a whole zone.
func (s *Session) renew() {
	s.generation++
	s.beaten = time.Time{}
	s.endpoints.owed = s.endpoints.owed || len(s.groups) > 0
}

func (s *Session) beatGap() time.Duration {
	if s.erring || s.hasCancelled() {
		return beatEvery
	}
	return retryEvery
}

// heartbeat turns the caller's ejection off and on again. That brings back what it has ejected, forgets what it has counted, and
// starts its timer anew, so quick heartbeats keep it from ejecting anything. Were the two responses written apart, a freeze
// between them would leave ejection off.
func (s *Session) heartbeat() [][]byte {
	pair := [][]byte{s.clustersResponse(false), s.clustersResponse(true)}
	s.awaitedNonce = s.lastNonce()
	return pair
}

// regroup joins the groups that those clusters belong to, and leaves the others.
func (s *Session) regroup(clusters []string) {
	var wanted []group
	for _, target := range targetsOf(clusters) {
		wanted = append(wanted, s.groupOf(target))
	}
	for _, g := range s.groups {
		if !slices.Contains(wanted, g) {
			s.server.leave(g, s)
		}
	}
	for _, g := range wanted {
		if !slices.Contains(s.groups, g) {
			s.server.join(g, s)
		}
	}
	s.groups = wanted
}

// reshare brings the shares up to date, and reports whether the caller must be sent them.
func (s *Session) reshare(now time.Time) bool {
	news, changes := s.server.news.Load(), s.server.changes.Load()
	due := changes != s.changes && now.Sub(s.shared) >= time.Duration(s.server.seats.Load())*reseatGap
	if !due && news == s.news && !s.endpoints.owed {
		return false
	}
	view := s.server.view.Load()
	if !s.Steered() {
		view = s.server.bare.Load()
	}
	s.work += time.Duration(len(s.groups)) * resourceWork
	shares := map[string][]share{}
	s.used = s.used[:0]
	for _, g := range s.groups {
		seat := s.server.seatOf(g, s)
		own := subset(view.candidates(g), seat, view.Self)
		for _, w := range own {
			s.used = append(s.used, w.name)
		}
		shares[subsetPrefix+g.target] = s.caller.shown(own)
		shares[sparesPrefix+g.target] = s.caller.shown(view.endWithSelf(subset(view.spares(g.zone), seat, view.Self)))
	}
	s.erring = slices.ContainsFunc(view.Gateways, func(w Gateway) bool { return w.Erring && slices.Contains(s.used, w.Name) })
	changed := !maps.EqualFunc(shares, s.shares, slices.Equal)
	s.shares, s.changes, s.news, s.shared = shares, changes, news, now
	return changed || s.endpoints.owed
}

func (s *Session) listenersResponse() []byte {
	resources := make([]*anypb.Any, len(s.listeners.names))
	for i, target := range s.listeners.names {
		resources[i] = pack(newListener(target))
	}
	return s.response(listenerType, resources)
}

// clustersResponse has all of a target's clusters if any was asked for. grpc-go may send an older list of names after a newer
// one, and would take a cluster that the response to it lacks for deleted.
func (s *Session) clustersResponse(ejects bool) []byte {
	var resources []*anypb.Any
	for _, target := range targetsOf(s.clusters.names) {
		resources = append(resources, newClusters(target, ejects, s.lastEndpoints(target))...)
	}
	return s.response(clusterType, resources)
}

func (s *Session) endpointsResponse() []byte {
	var resources []*anypb.Any
	for _, name := range s.endpoints.names {
		if shares, ok := s.shares[name]; ok {
			resources = append(resources, pack(newEndpoints(name, s.generation, shares)))
		}
	}
	return s.response(endpointsType, resources)
}

func (s *Session) response(typeURL string, resources []*anypb.Any) []byte {
	s.nonce++
	s.work += time.Duration(len(resources)) * resourceWork
	return encode(&discovery.DiscoveryResponse{TypeUrl: typeURL, Resources: resources, VersionInfo: s.lastNonce(), Nonce: s.lastNonce()})
}

func (s *Session) lastNonce() string { return strconv.FormatUint(s.nonce, 10) }
