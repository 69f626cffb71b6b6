package registrar

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

const (
	// DefaultMaxKeys has room for 520,000 IDs a second.
	DefaultMaxKeys = 1 << 30
	// MaxKeys is the most that Options.MaxKeys may be. It has room for 2,000,000 IDs a second.
	MaxKeys = 1 << 32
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
	// Disk may be nil only in a lab. The registrar then loses its keys as it stops, and takes every start for a restart.
	Disk Disk
	// Host tells this host from others, and outlasts its restarts.
	Host string
	// Boot is as lifetime.Boot. It tells a loss of power from a crash.
	Boot uint64
	// RebootsAs is as lifetime.KnownHost. With it, a new Boot proves that the gateways and proxies on this host have ended.
	RebootsAs uint64
	// Fresh has the registrar vote at once. It is for a process that makes a whole cluster, and so knows that there is nothing
	// to have forgotten.
	Fresh bool
	// MayBeFresh has it vote as soon as a dispatcher shows that. It is safe at any start.
	MayBeFresh bool
	// MaxKeys bounds memory, which otherwise follows the load. IDs that come faster than RoomOf it end NoRoom. 0 means DefaultMaxKeys.
	MaxKeys int
	// LoadLasts, if set, is how long the cluster will be under load, as a benchmark knows. If that is under Keep, the same table has
	// room for a higher rate.
	LoadLasts time.Duration
	// OnReplaced, if set, is called when another process has taken this one's address, and no other leads to it. It should then exit.
	OnReplaced func()
	// OnVoting, if set, is called when Voting first becomes true.
	OnVoting func()
}

// Server is one registrar.
type Server struct {
	env  node.Env
	opts Options
	addr string
	// started is when it had its address. Its uptime and its ticks count from then.
	started   time.Duration
	keys      *table
	quota     *quota // of new keys
	asks      *quota // of clients' own reservations and renewals
	peers     peers
	card      *card
	retired   bool // it has been replaced, as of retiredAt
	retiredAt time.Duration
	refilled  time.Duration // when quota last was
	recovery  recovery
	briefing  briefing
	run       uint64 // as in Account
	sessions  []*session
	roster    roster
	voting    bool
	votingAt  time.Duration // Never until the recovery is complete
	apartFor  time.Duration // counted in reviews; see apart.go
	stop      func()        // set once it is stopping
	stopping  time.Duration // since when
	// scratch is reused for the refusals in a batch, and for the pieces of a copy.
	scratch []byte
	strain  strain
	warnAt  time.Duration

	outlets outlets

	archive      *archive
	tenure       tenure
	lastRunHeard time.Duration // see hearOfLastRun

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
	s.refilled = s.started
	maxKeys := cmp.Or(o.MaxKeys, DefaultMaxKeys)
	s.keys = newTable(maxKeys, env.Rand())
	s.keys.births.suspect(s.started)
	s.quota = newQuota(roomWhile(maxKeys, cmp.Or(o.LoadLasts, Keep)), maxKeys)
	s.asks = newQuota(s.quota.rate, maxKeys)
	s.recovery = recovery{server: s, env: env, started: s.started, horizon: s.started}
	s.briefing, s.run = briefing{briefed: o.Fresh, heard: map[string]uint64{}}, env.Rand().Uint64()
	s.peers, s.card = peers{server: s}, &card{Run: s.run}
	s.roster = roster{id: s.run, lastNewcomer: s.started, standsUntil: s.started + rosterStands, earlier: map[uint64]*rollCall{}}
	s.outlets = outlets{server: s, byID: map[uint64]*outlet{}}
	s.archive, s.lastRunHeard = &archive{server: s, from: node.Never}, longAgo
	if o.Disk != nil {
		s.keys.notesChanges = true
		env.EachTurn(func() { s.archive.write() })
	}
	review := node.Every(env, heartbeatEvery, s.review)
	if o.Fresh {
		s.beFirstRun()
		s.roster.standsUntil = s.started
		review.Set(s.started)
	}
	node.Every(env, remindEvery, s.remind)
	node.Every(env, lease, s.peers.probe)
	return s, nil
}

// Addr is the bound address.
func (s *Server) Addr() string { return s.addr }

// Voting reports whether a rolling restart may go on: the registrar is briefed, is accepted, reaches the others, and has all that they can give it.
// It is false while the disk keeps it from granting IDs to gateways.
// It turns true a few heartbeats late: were the next registrar stopped before the reservers knew, they would see no majority.
func (s *Server) Voting() bool { return s.voting && s.apartFor < apartAfter && s.diskTrouble() == "" }

// whyNoTenure is for a registrar that awaitsIdentity.
const whyNoTenure = "may have replaced one that still runs. It waits for the other registrars and the leading controller to accept it, " +
	"or for 'larkspur members forget'"

// whyNoWitness is for one that awaitsWitness.
const whyNoWitness = "has restarted, and can't tell whether it has been replaced meanwhile. It waits to hear from the leading controller, or from every other registrar"

// Obstacle says why the registrar isn't Voting.
func (s *Server) Obstacle() string {
	switch {
	case s.Voting():
		return ""
	case s.diskTrouble() != "":
		return "its " + s.diskTrouble()
	case s.voting:
		return "it " + isApart
	case len(s.briefing.lineup.Awaited) > 0:
		return "a restore has replaced registrars that may still run, and waits for 'larkspur members forget'"
	case s.outlets.inDoubt > 0:
		return "a loss of power or a failing disk may have taken IDs of gateways or proxies that are now silent. It waits for those, " +
			"for a copy of the other registrars' IDs, or for 'larkspur members release-ids'"
	case s.awaitsIdentity():
		return "it " + whyNoTenure
	case s.tenure.isResuming():
		return "it was stopped in good order, so its folder may have been copied. It waits for the leading controller, or the other registrars, " +
			"to record this start"
	case s.awaitsWitness():
		return "it " + whyNoWitness
	}
	return "it has yet to hear from the leading controller or most dispatchers, or to copy the other registrars' IDs"
}

// Stop calls done once no other registrar waits to copy from this one. So a rolling restart that is too quick loses nothing.
func (s *Server) Stop(done func()) {
	s.stop, s.stopping = done, s.env.Now()
	s.recovery.stop()
	s.review()
}

func (s *Server) review() {
	now := s.advance()
	s.peers.review()
	s.reviewAddress(now)
	s.reviewTenure()
	s.reviewReach(now)
	s.outlets.review(now)
	s.reviewFloor(now)
	s.archive.reviewSilence()
	if s.awaitsIdentity() {
		s.warn(now, "this registrar "+whyNoTenure)
	} else if s.awaitsWitness() {
		s.warn(now, "this registrar "+whyNoWitness)
	}
	if s.votingAt == node.Never && s.counts() && s.mayVote() && s.hasAllWithinReach() && s.peers.acceptMe(s.briefing.lineup.Voters()) {
		s.votingAt = now + silentAfter
		if s.recovery.firstRun { // no other has restarted, so no reserver need hear of it first
			s.votingAt = now
		}
	}
	if trouble := s.diskTrouble(); trouble != "" {
		s.warn(now, "this registrar's "+trouble)
	} else if !s.voting && !s.retired && now >= s.votingAt {
		s.voting = true
		s.env.Log().Info("voting")
		if s.opts.OnVoting != nil {
			s.opts.OnVoting()
		}
	}
	delaysStop := func(n *session) bool {
		mayIntroduce := n.conn.Peer().Role == node.Dispatcher && now-s.stopping < introducedWithin
		return now-n.heard < redialAfter && (n.copies || mayIntroduce)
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
	s.keys.births.guess = latestTaken(s.env.WallClock(), now-s.keys.births.unknown.until)
	if now-s.refilled >= refillEvery {
		s.quota.refill(now - s.refilled)
		s.asks.refill(now - s.refilled)
		s.refilled = now
	}
	return now
}

// oldest returns the age of the oldest stock request that the registrar's votes speak for.
func (s *Server) oldest(now time.Duration) time.Duration {
	memory := s.recovery.remembers()
	oldest := max(oldestFor(memory), min(memory-memory/driftDivisor-Window-Cover, MaxProvedAge+s.keys.retains()-Keep))
	if s.recovery.firstRun && !s.opts.Fresh {
		// An earlier cluster may have answered what was sent before the founding. The slack is for the age that any request is given.
		return min(oldest, now-s.started+Window)
	}
	return oldest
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
	s.archive.from = s.started - Keep
	if s.opts.MayBeFresh && s.recovery.remembers() < Keep {
		s.env.Log().Info("the cluster is new, so there is nothing to have forgotten")
		s.beFirstRun()
		s.review()
	}
}

// beFirstRun stops allowing for earlier runs.
func (s *Server) beFirstRun() {
	s.recovery.horizon, s.recovery.firstRun = s.started-LongestMemory, true
	s.keys.births.unknown = noUnknown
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
