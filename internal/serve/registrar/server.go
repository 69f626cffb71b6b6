package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

const (
	// DefaultMaxKeys is enough for 2,300,000 queries a second from Go clients, or 1,100,000 from stock ones.
	DefaultMaxKeys = 256 << 20
	// MaxKeys is the most that Options.MaxKeys may be.
	MaxKeys = 1 << 30
	// BytesPerKey is about the most memory that a process takes for each key, with tenants and as its table grows.
	BytesPerKey = 40
)

const (
	// remindEvery is how often a silent reserver is told the time, for remindFor.
	remindEvery, remindFor = 500 * time.Millisecond, 8 * time.Second
	// forgetAfter is how long a silent peer's connection is kept. One whose host lost power never closes it.
	forgetAfter = time.Minute
	// introducedWithin is how long a registrar that has just started may take to learn of its peers from a reserver, and dial them.
	introducedWithin = 2 * time.Second
	// maxUnread is the most bytes that are kept for a peer that has stopped reading.
	maxUnread = 8 << 20
)

// Options configure a registrar.
type Options struct {
	Listen string
	Zone   string // where it runs, if that is known
	// Fresh has the registrar vote at once. It is for a process that makes a whole cluster, and so knows that there is nothing
	// to have forgotten.
	Fresh bool
	// MayBeFresh has it vote as soon as a dispatcher shows that. It is safe at any start.
	MayBeFresh bool
	// MaxKeys bounds memory, which otherwise follows the load. Past it, reservations end Unknown. 0 means DefaultMaxKeys.
	MaxKeys int
	// OnVoting, if set, is called when Voting becomes true.
	OnVoting func()
}

// Server is one registrar. It keeps nothing on disk: no file can prove that it is the newest, and an old one would let
// a restarted registrar vote while grants that it has forgotten still stand (journal/registrar-restarts.md).
type Server struct {
	env  node.Env
	opts Options
	addr string
	// started is when it had its address. Its uptime and its ticks count from then.
	started  time.Duration
	keys     *table
	recovery recovery
	briefing briefing
	run      uint64 // as in Account
	sessions []*session
	roster   roster
	voting   bool
	votingAt time.Duration // Never until the recovery is complete
	stop     func()        // set once it is stopping
	stopping time.Duration // since when
	// scratch is reused for the refusals in a batch, and for the pieces of a copy.
	scratch []byte
	strain  strain
	warnAt  time.Duration

	resendsUntil time.Duration // see noteBreak

	// overall sums up the dispatchers' reports, as of surveyed.
	overall  report
	stalls   []uint32 // scratch
	surveyed time.Duration
}

// New starts a registrar.
func New(env node.Env, o Options) (*Server, error) {
	s := &Server{env: env, opts: o, votingAt: node.Never}
	addr, err := env.Listen(o.Listen, s.accept)
	if err != nil {
		return nil, fmt.Errorf("registrar: %w", err)
	}
	// An earlier registrar may have had the address until now.
	s.addr, s.started, s.surveyed = addr, env.Now(), env.Now()
	s.keys = newTable(cmp.Or(o.MaxKeys, DefaultMaxKeys), env.Rand())
	s.recovery = recovery{env: env, keys: s.keys, started: s.started, horizon: s.started, wholeAt: node.Never}
	s.briefing, s.run = briefing{briefed: o.Fresh, heard: map[string]uint64{}}, env.Rand().Uint64()
	s.roster = roster{id: s.run, lastNewcomer: s.started, standsUntil: s.started + rosterStands, earlier: map[uint64]*rollCall{}}
	s.noteBreak()
	review := node.Every(env, heartbeatEvery, s.review)
	if o.Fresh {
		s.beFirstRun()
		s.roster.standsUntil = s.started
		review.Set(s.started)
	}
	node.Every(env, remindEvery, s.remind)
	return s, nil
}

// Addr is the bound address.
func (s *Server) Addr() string { return s.addr }

// Voting reports whether the registrar has all the memory that the others can give it, so that a rolling restart may go on.
// It turns true a few heartbeats late: were the next registrar stopped before the reservers knew, they would see no majority.
func (s *Server) Voting() bool { return s.voting }

// Stop calls done once no other registrar waits to copy from this one. So a rolling restart that is too quick loses nothing.
func (s *Server) Stop(done func()) {
	s.stop, s.stopping = done, s.env.Now()
	s.recovery.stop()
	s.review()
}

func (s *Server) review() {
	now := s.advance()
	if s.recovery.whole() {
		s.recovery.wholeAt = min(s.recovery.wholeAt, now)
	} else {
		s.recovery.wholeAt = node.Never
	}
	if s.votingAt == node.Never && s.recovery.complete() {
		s.votingAt = now + silentAfter
	}
	if !s.voting && now >= s.votingAt {
		s.voting = true
		s.env.Log().Info("voting")
		if s.opts.OnVoting != nil {
			s.opts.OnVoting()
		}
	}
	delaysStop := func(n *session) bool {
		role := n.conn.Peer().Role
		copies, mayIntroduce := role == node.Registrar, role == node.Dispatcher && now-s.stopping < introducedWithin
		return now-n.heard < redialAfter && (copies || mayIntroduce)
	}
	if s.stop != nil && !slices.ContainsFunc(s.sessions, delaysStop) {
		s.stop()
		s.stop = func() {}
	}
}

// advance brings the table to the present, which it returns. It comes before any use of the table.
func (s *Server) advance() time.Duration {
	now := s.env.Now()
	if tick := uint32((now - s.started) / tickLength); tick != s.keys.now {
		s.keys.advance(tick)
	}
	return now
}

func (s *Server) remind() {
	now := s.env.Now()
	for _, n := range s.sessions {
		// After remindFor its holds have all lapsed.
		if silence := now - n.heard; silence > remindEvery && silence < remindFor && n.reminds {
			le.PutUint64(n.conn.Reserve(kindReminder, 8, 0), uint64(now-s.started))
		}
	}
}

// unused takes a reserver's word that no key was granted before this registrar started.
func (s *Server) unused() {
	if s.opts.MayBeFresh && s.recovery.remembers() < Keep {
		s.env.Log().Info("the cluster is new, so there is nothing to have forgotten")
		s.beFirstRun()
		s.review()
	}
}

// beFirstRun stops allowing for earlier runs.
func (s *Server) beFirstRun() {
	s.recovery.horizon, s.resendsUntil = s.started-Keep, s.started
	s.votingAt = s.env.Now() // no other has restarted, so no reserver need hear of it first
	s.roster.introduced = s.roster.joined
}

// warn logs a lasting trouble, once in a while.
func (s *Server) warn(now time.Duration, trouble string) {
	if now > s.warnAt {
		s.warnAt = now + time.Minute
		s.env.Log().Warn(trouble + ", so some queries with IDs are unavailable")
	}
}

func (s *Server) accept(c node.Conn) node.Handler {
	if role := c.Peer().Role; role != node.Dispatcher && role != node.Registrar && role != node.Controller {
		s.env.Log().Warn("turned away a peer that is no dispatcher, registrar or controller", "peer", c.Peer())
		return nil
	}
	n := &session{server: s, conn: c, heard: s.env.Now()}
	s.sessions = append(s.sessions, n)
	if c.Peer().Role == node.Dispatcher {
		s.roster.join(&n.member)
	}
	return n
}
