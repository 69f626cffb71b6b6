package controller

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/members"
	"larkspur/internal/control/oldformat"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/store"
	"larkspur/internal/serve/uplink"
)

// Options configure a Controller. Callbacks may be nil.
type Options struct {
	// Consensus configures the Raft member. New sets its Machine and Audit. Its Accept gets the peers that are neither
	// controllers nor dispatchers.
	Consensus consensus.Options
	// Provider rents the machines. Without one, the cluster runs on the operator's own.
	Provider provider.Provider
	// NewTag says that the provider's tag has the cluster's random name in it. A founding then looks for earlier clusters' machines
	// under every tag of that pattern.
	NewTag bool
	// FirstCluster is the operator's word that no earlier cluster has machines, or launches under way, under the provider's tag or its
	// pattern. A founding then rents after one listing, and doesn't wait for listings that lag.
	FirstCluster bool
	// Initial becomes version 1. It is ignored once there is one.
	Initial store.Settings
	// MaySimulate reports whether a cluster with those settings may go on using simulated machines. If not, this controller ends
	// their use when it leads. Nil allows them.
	MaySimulate func(*store.Settings) bool
	// Dispatchers is how many to wait for, a few seconds at most, before the first pool is planned.
	Dispatchers int
	// NoInitial says why there is no Initial. It stops the controller if it turns out to need them.
	NoInitial error
	// Secret is random, and goes into a new cluster's name and key. A simulation leaves it empty.
	Secret string
	// Credentials seal the versions (seal.go). A simulation, whose nodes prove nothing, leaves them nil.
	Credentials *auth.Credentials
	// DiskIdle is how long ago the disk was last written, if that is known.
	DiskIdle time.Duration
	// Clock gives the time of day, which floors and the history of the load go by. The default is time.Now.
	Clock func() time.Time
	// OnSaved is called on every controller as it applies a version, and again for those it replays after a restart.
	OnSaved func(*store.Config)
	// OnSummary is called on the leader with each dispatcher's summaries.
	OnSummary func(dispatcher string, s *config.Summary)
}

// Controller is one member of the control plane. Call its methods on the node's goroutine.
type Controller struct {
	env    node.Env
	opts   Options
	state  store.State
	member *consensus.Member
	// restart decides whether a majority that has restarted may lead again. See replaced.go.
	restart *members.Restart
	term    uint64 // the latest that it knows of
	// Once this member leads the Raft log, it may first need a roll call of the dispatchers (rollcall.go). After that it
	// has a leader, unless it has halted.
	rollCall *rollCall
	leader   *leader
	halting  bool // it has proposed to halt

	describer     uplink.Describer // of the versions that it seals
	takeoverWatch *takeoverWatch
	editedAt      map[uint64]time.Duration // when it applied each version in state.SetIn
	waitsAsOf     time.Duration            // when it learned state.Waits
	// onDisk has the hashes of the versions that the controller started with, each with a time by which some disk held it.
	onDisk map[string]time.Duration
}

// Status is what one controller knows beyond the saved configuration.
type Status struct {
	consensus.Status
	// LedgerRate is the most that the cloud can be billing for an hour, as far as it knows.
	LedgerRate catalog.Money `json:"ledger_rate"`
	// Unconfirmed says what a state that may be behind waits for, until the registrars or the operator have confirmed it.
	Unconfirmed string `json:"unconfirmed,omitempty"`
	// The rest is known only while it leads.

	// Unwitnessed says that most registrars have yet to sync a cut, a revocation or a raised price.
	Unwitnessed string `json:"unwitnessed,omitempty"`
	// CloudAnswers says whether the cloud can be reached.
	CloudAnswers bool `json:"cloud_answers"`
	// CountsIn is set while nothing may be rented. It is the time until a listing can count the cloud.
	CountsIn *time.Duration `json:"counts_in_ns,omitempty"`
	// Dispatchers gives the version in use at each one that is reporting.
	Dispatchers map[string]uint64 `json:"dispatchers,omitempty"`
	// Ready says that the whole pool is up and rated, and that every dispatcher which reports uses this version.
	Ready bool `json:"ready"`
}

// New starts a controller.
func New(env node.Env, opts Options) (*Controller, error) {
	if err := new(opts.Initial.Listed()).Check(); err != nil {
		return nil, err
	}
	if opts.Clock == nil {
		opts.Clock = time.Now
	}
	c := &Controller{env: env, opts: opts, editedAt: map[uint64]time.Duration{}, onDisk: map[string]time.Duration{}}
	c.takeoverWatch = newTakeoverWatch(c)
	c.state = store.State{Config: store.NewConfig(), OnSaved: c.saved, OnUnreadable: c.unreadable}
	c.state.OnHalted = func() { env.Log().Error(c.state.Halted()) }
	c.state.OnWaits = func() { c.waitsAsOf = env.Now() }
	raft := opts.Consensus
	raft.Machine, raft.Accept, raft.OnChange = &c.state, c.accept, c.changed
	raft.Reads = store.LatestFormat
	raft.DiskIdle, raft.OnIdleLog = max(0, opts.DiskIdle), func(log *consensus.State, idle time.Duration) {
		s, _ := store.StateOf(log) // which has been audited
		c.dateVersions(s, idle)
	}
	raft.Audit = func(log *consensus.State) ([]byte, error) {
		s, err := store.StateOf(log)
		if c.member == nil && err == nil { // the log is this controller's own
			c.dateVersions(s, raft.DiskIdle)
		}
		return s.Snapshot(), err
	}
	raft.Identify, raft.FinishRestore, raft.CheckAlone = c.identify, c.finishRestore, c.checkAlone
	c.restart, raft.CheckRestart = members.NewRestart(env), c.checkRestart
	if raft.Serve != nil {
		raft.Serve = c.afterRestore(raft.Serve)
	}
	var err error
	c.member, err = consensus.New(env, raft)
	if err != nil {
		return nil, err
	}
	return c, nil
}

// identify is consensus.Options.Identify. A nil log stands for this controller's present state.
func (c *Controller) identify(log *consensus.State) consensus.Identity {
	if log == nil {
		return c.state.Identity()
	}
	return store.Witness(log).Identity()
}

// Addr is where the controller listens.
func (c *Controller) Addr() string { return c.member.Addr() }

// Member returns the Raft member.
func (c *Controller) Member() *consensus.Member { return c.member }

// Config returns the latest version that this controller has applied. Its number is 0 before the first.
func (c *Controller) Config() *store.Config { return &c.state.Config }

// History returns the latest versions, oldest first. Before them come the earlier ones that operators made.
func (c *Controller) History() []store.Version {
	s := &c.state
	earlier := slices.DeleteFunc(slices.Clone(s.Edits), func(v store.Version) bool { return v.Number >= s.History[0].Number })
	return append(earlier, s.History...)
}

// Snapshot encodes the configuration, for a backup. Restore reads it.
func (c *Controller) Snapshot() []byte { return c.state.Snapshot() }

// Status returns this controller's state. If the controllers have halted, Recovering says why.
func (c *Controller) Status() Status {
	s := Status{Status: c.member.Status()}
	s.Recovering = cmp.Or(s.Recovering, c.state.Halted())
	s.Unconfirmed = c.state.AwaitedConfirmation()
	s.LedgerRate = c.state.Liability() + c.state.Predecessors.Bill
	if c.rollCall != nil && c.opts.Provider != nil { // a count follows, and until then the bill may lack machines
		s.CountsIn = new(time.Duration)
	}
	if l := c.leader; l != nil {
		s.LedgerRate, s.CloudAnswers = c.state.Liability()+l.ledger.OrphansPrice()+l.ledger.Predecessors().Bill, l.ledger.Answers()
		counted := c.state.Counted() || (c.state.Unconfirmed() && l.ledger.Counted()) // the proof is saved once the restore is confirmed
		if mayRent := counted && l.ledger.Listed(); c.opts.Provider != nil && !mayRent {
			s.CountsIn = new(l.ledger.CountsIn())
		}
		s.Unwitnessed = l.awaitedWitnesses()
		s.Dispatchers = map[string]uint64{}
		s.Ready = c.state.Ready()
		for _, link := range l.links {
			if link.version > 0 && l.presence.Reporting(link.join.Name, c.env.Now()) {
				s.Dispatchers[link.join.Name] = link.version
				s.Ready = s.Ready && link.version == c.state.Version.Number
			}
		}
	}
	return s
}

// Stop hands the leadership over, and calls done.
func (c *Controller) Stop(done func()) { c.member.Stop(done) }

// changed is consensus.Options.OnChange. A leader never outlives its term, even if this member wins the next one too,
// because another may have led and called the cloud in between.
func (c *Controller) changed(s consensus.Status) {
	if !s.Leading || s.Term != c.term {
		c.leaveOffice()
	}
	c.term = s.Term
	c.takeOffice()
	if c.opts.Consensus.OnChange != nil {
		c.opts.Consensus.OnChange(s)
	}
}

// inOffice reports whether this controller leads, or is about to.
func (c *Controller) inOffice() bool { return c.leader != nil || c.rollCall != nil }

// takeOffice starts a leader or a roll call, if this member leads the log and has neither.
func (c *Controller) takeOffice() {
	elected := c.member.Status().Leading && !c.inOffice()
	switch {
	case !elected || c.halting || c.state.Loss != nil:
	case c.state.Version.Number == 0 && c.opts.NoInitial != nil:
		c.unreadable(c.opts.NoInitial)
	case c.state.Restoration.Unheard, c.member.MayHaveLostCommands() && c.checkTag() == nil: // an informant may know of the tag
		c.rollCall = newRollCall(c)
	default:
		c.lead()
	}
}

// lead starts a leader, or stops the controller if it has the wrong tag.
func (c *Controller) lead() {
	if err := c.checkTag(); err != nil {
		c.unreadable(err)
		return
	}
	c.leader = newLeader(c, c.term)
}

// leaveOffice ends whichever of the two it has.
func (c *Controller) leaveOffice() {
	if c.leader != nil {
		c.leader.resign()
		c.leader = nil
	}
	if c.rollCall != nil {
		c.rollCall.close()
	}
}

// saved runs on every controller after each version.
func (c *Controller) saved() {
	c.takeoverWatch.arm()
	c.timeEdits()
	c.sign()
	if c.opts.OnSaved != nil {
		c.opts.OnSaved(&c.state.Config)
	}
	if c.leader != nil {
		c.leader.members.Saved()
		c.leader.learnSaved()
		c.leader.publish()
	}
}

// unreadable stops a controller that can't go on from its log, and reports why.
func (c *Controller) unreadable(err error) {
	c.env.Log().Error("stopping", "err", err)
	c.env.Post(func() {
		c.Stop(func() {
			if c.opts.Consensus.OnFailure != nil {
				c.opts.Consensus.OnFailure(err)
			}
		})
	})
}

// accept takes the connections that aren't from other controllers.
func (c *Controller) accept(conn node.Conn) node.Handler {
	switch {
	case conn.Peer().Role == node.Dispatcher:
		c.takeoverWatch.dialedByDispatcher()
		return &link{controller: c, conn: conn}
	case c.opts.Consensus.Accept != nil:
		return c.opts.Consensus.Accept(conn)
	}
	return nil
}

// checkAlone is consensus.Options.CheckAlone.
func (c *Controller) checkAlone(log *consensus.State) error {
	s, err := store.StateOf(log)
	if err != nil || s.Version.Number == 0 {
		return err
	}
	var reasons []string
	for _, v := range s.History {
		reasons = append(reasons, v.Reason)
	}
	if err := oldformat.CheckLoneBudget(s.Settings.Budget, c.opts.Initial.Budget, reasons); err != nil {
		return cmp.Or(c.opts.NoInitial, err)
	}
	return nil
}

// propose saves a change in the latest format that every controller is known to read.
func (c *Controller) propose(ch *store.Change, done func(result any, err error)) {
	c.member.Propose(c.state.Command(ch, c.member.AllRead()), done)
}
