package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// DefaultMaxKeys is enough for 4,000,000 queries a second, and takes 604 MB when reached.
	DefaultMaxKeys = 32 << 20
	// MaxKeys is the most that Options.MaxKeys may be.
	MaxKeys = 1 << 30
)

const (
	// reportFor is how long a reserver's report stands.
	reportFor = time.Second
	// remindEvery is how often a silent reserver is told the time.
	remindEvery = 500 * time.Millisecond
	// maxUnread is the most votes, in bytes, that are kept for a reserver that has stopped reading.
	maxUnread = 8 << 20
	// forgetAfter is how long a silent reserver's connection is kept. One whose host lost power never closes it.
	forgetAfter = time.Minute
)

// Options configure a registrar.
type Options struct {
	Listen string
	// Fresh has the registrar vote at once. It is for a process that makes a whole cluster, and so knows that there is nothing
	// to have forgotten.
	Fresh bool
	// MayBeFresh has it vote as soon as a dispatcher shows that. It is safe at any start.
	MayBeFresh bool
	// MaxKeys bounds memory, at 18 bytes a key, or 22 with tenants, and up to 24 more for a gateway's or proxy's.
	// Past it, reservations end Unknown. 0 means DefaultMaxKeys.
	MaxKeys int
	// Prepare, if set, is slow work that must come before the keys' memory is taken. It runs once the registrar listens,
	// since the sooner it does that, the likelier it is to be shown fresh.
	Prepare func()
	// OnVoting, if set, is called when Voting becomes true. A rolling restart waits for it before going on.
	OnVoting func()
}

// Server is one registrar. It keeps nothing on disk: no file can prove that it is the newest, and an old one would let
// a restarted registrar vote while grants that it has forgotten still stand (journal/registrar-restarts.md).
type Server struct {
	env           node.Env
	addr          string
	keys          *keySet
	pins          pins
	spans         []span // oldest first
	owners        map[wire.Proxy]*owner
	started       time.Duration
	remembersFrom time.Duration // it has forgotten no grant that it made after this
	voting        bool          // and reservers have had time to hear of it
	announce      node.Timer    // sets voting
	mayBeFresh    bool
	reservers     []*session
	refusals      []byte
	strain        strain
	warnAt        time.Duration

	overall  report
	stalls   []uint32 // scratch
	surveyed time.Duration
}

// New starts a registrar.
func New(env node.Env, o Options) (*Server, error) {
	s := &Server{env: env, voting: o.Fresh, mayBeFresh: o.MayBeFresh, owners: map[wire.Proxy]*owner{}}
	addr, err := env.Listen(o.Listen, s.accept)
	if err != nil {
		return nil, fmt.Errorf("registrar: %w", err)
	}
	// An earlier registrar may have had the address until now.
	s.addr, s.started = addr, env.Now()
	if o.Prepare != nil {
		o.Prepare()
	}
	s.keys = newKeySet(cmp.Or(o.MaxKeys, DefaultMaxKeys), env.Rand().Uint64())
	s.surveyed, s.remembersFrom = s.started, s.started
	known := s.started + Keep + silentAfter
	if o.Fresh {
		s.remembersFrom, known = s.started-Keep, s.started
	}
	s.announce = env.NewTimer(func() {
		s.voting = true
		env.Log().Info("voting")
		if o.OnVoting != nil {
			o.OnVoting()
		}
	})
	s.announce.Set(known)
	node.Every(env, remindEvery, s.remind)
	return s, nil
}

func (s *Server) remind() {
	now := s.env.Now()
	s.advance(now)
	s.forgetOwners(now)
	for _, n := range s.reservers {
		// After a Keep its holds have all lapsed.
		if silence := now - n.heard; silence > remindEvery && silence < Keep && n.reminds {
			le.PutUint64(n.conn.Reserve(kindReminder, 8, 0), uint64(now-s.started))
		}
	}
}

// unused takes a reserver's word that no key was granted before this registrar started.
func (s *Server) unused() {
	if s.mayBeFresh && !s.voting {
		s.env.Log().Info("the cluster is new, so there is nothing to have forgotten")
		s.mayBeFresh, s.remembersFrom = false, s.started-Keep
		s.announce.Set(s.env.Now() + silentAfter)
	}
}

// Addr is the bound address.
func (s *Server) Addr() string { return s.addr }

// Voting reports whether the registrar's grants count for every reserver. They don't for Keep after a restart,
// because it may have granted the same keys before.
// It turns true a few heartbeats late: were the next registrar stopped before the reservers knew, they would see no
// majority.
func (s *Server) Voting() bool { return s.voting }

func (s *Server) accept(c node.Conn) node.Handler {
	if c.Peer().Role != node.Dispatcher {
		s.env.Log().Warn("turned away a peer that isn't a dispatcher", "peer", c.Peer())
		return nil
	}
	n := &session{server: s, conn: c, heard: s.env.Now()}
	s.reservers = append(s.reservers, n)
	return n
}

// session is one reserver's connection.
type session struct {
	server  *Server
	conn    node.Conn
	skew    node.Skew
	heard   time.Duration
	reminds bool
	report  report
	spaces  []byte // of the next frame's keys
	pins    []byte // likewise
	proxies []byte // likewise
	guard   *owner // nil unless it has sent kindGuard
}

// key returns the frame's key with that index, whose hash starts b.
func (n *session) key(i int, b []byte) Key {
	k := Key{Hash: le.Uint64(b)}
	if (i+1)*spaceBytes <= len(n.spaces) {
		k.Space = config.Space(le.Uint32(n.spaces[i*spaceBytes:]))
	}
	return k
}

func (n *session) Opened(node.Conn) {}

func (n *session) Closed(node.Conn, error) {
	n.end(n.server.env.Now())
	n.server.reservers = slices.DeleteFunc(n.server.reservers, func(o *session) bool { return o == n })
}

func (n *session) Frame(c node.Conn, kind byte, b []byte) {
	switch {
	case kind == kindPins:
		n.pins = append(n.pins[:0], b...)
		return
	case kind == kindProxies:
		n.proxies = append(n.proxies[:0], b...)
		return
	case kind == kindHearings && len(b)%hearingBytes == 0:
		n.hearOf(b)
	case kind == kindSpaces:
		n.spaces = append(n.spaces[:0], b...)
		return
	case (kind == kindReservation || kind == kindRenewal) && len(b) >= reservationHeader && (len(b)-reservationHeader)%reservationBytes == 0:
		n.reserve(time.Duration(le.Uint64(b)), readReport(b[8:]), b[reservationHeader:], kind == kindRenewal)
	case kind == kindReminder && len(b) == 0:
		n.reminds = true
	case kind == kindGuard && len(b) == guardBytes:
		n.takeGuard(b)
	case kind == kindUnused && len(b) == 0:
		n.server.unused()
	case kind == kindGiveBack && len(b)%keyBytes == giveBackHeader:
		n.server.keys.warm(b[giveBackHeader:], keyBytes)
		for i := range len(b) / keyBytes {
			n.server.keys.giveBack(n.key(i, b[giveBackHeader+i*keyBytes:]), le.Uint32(b))
		}
	default:
		n.server.env.Log().Warn("malformed frame", "peer", c.Peer(), "kind", kind)
		c.Close()
		n.Closed(c, nil)
	}
	n.spaces, n.pins, n.proxies = n.spaces[:0], n.pins[:0], n.proxies[:0]
}

// reserve votes on a batch. A registrar that abstains still records keys, so that it can name duplicates once it votes.
func (n *session) reserve(sent time.Duration, r report, reservations []byte, renew bool) {
	s, now := n.server, n.server.env.Now()
	n.hear(now)
	n.skew.Observe(sent, now)
	s.noteLag(now, min(now-n.skew.Local(sent), Patience), len(reservations)/reservationBytes)
	// A survey reads every reserver's report, so a change brings one forward only if the highest count may have fallen.
	fell := r.clients < n.report.clients && n.report.clients == s.overall.clients
	n.report, s.overall.clients = r, max(s.overall.clients, r.clients)
	if fell || now-s.surveyed >= heartbeatEvery {
		s.survey(now)
	}
	// After a pause, the socket holds reservations that ended Unknown long ago. Granting them would block their retries.
	grants := len(reservations) > 0 && now-n.skew.Local(sent) <= Patience
	tick := s.advance(now)
	if grants {
		s.keys.warm(reservations, reservationBytes)
	}
	s.refusals = s.refusals[:0]
	for i := range len(reservations) / reservationBytes {
		v, rival := passed, holder(0)
		if at := reservations[i*reservationBytes:]; grants {
			key, h, from := n.key(i, at), holder(le.Uint32(at[keyBytes:])), s.keys.next
			v, rival = s.keys.grant(key, h, tick, renew)
			if v == granted && (i+1)*pinBytes <= len(n.pins) {
				if how := pin(le.Uint16(n.pins[i*pinBytes:])); how != 0 && !s.pins.set(key, h, how, now) {
					v = passed
				}
			}
			if (n.guard != nil || len(n.proxies) > 0) && s.keys.next != from {
				s.note(n.ownerOf(i), tick, from)
			}
		}
		if v != granted {
			s.refusals = le.AppendUint32(append(le.AppendUint32(s.refusals, uint32(i)), byte(v)), uint32(rival))
		}
	}
	le.PutUint64(n.conn.Reserve(kindUptime, 8, 0), uint64(now-s.started))
	if s.strain.excess > 0 {
		le.PutUint16(n.conn.Reserve(kindExcess, 2, 0), uint16(s.strain.excess*wholeShare))
	}
	b := n.conn.Reserve(kindVotes, votesHeader+len(s.refusals), 0)
	le.PutUint32(b, tick)
	s.overall.put(b[4:])
	le.PutUint16(b[votesHeader-2:], uint16(min(now-s.remembersFrom, Keep)/time.Millisecond))
	copy(b[votesHeader:], s.refusals)
}
