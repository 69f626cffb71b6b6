package consensus

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"larkspur/internal/base/node"
)

// Member is one controller's share of the log. No callback runs inside a call to one of its methods.
type Member struct {
	env  node.Env
	opts Options
	// addr is the bound address. The others know the member by about.Addr, which may differ.
	addr string
	mesh *mesh

	about About
	id    uint64 // in Raft, since it last joined
	// given is the roster by Options.Peers. latest is the latest saved one that is known to be committed, from the log or from a peer.
	given, latest Roster
	// appliedRoster is the saved one as of the applied entries, and conf is Raft's list as of those.
	appliedRoster Roster
	conf          *pb.ConfState
	changing      bool // it has proposed a change of the roster
	// astray says why the member is about to recover again, and claim is the latest on its address (rival.go).
	astray string
	claim  claim

	recovery *recovery     // nil once the member takes part
	raft     *raft.RawNode // nil until then, and after a stop
	// log mirrors the disk's snapshot and entries, for Raft to read.
	log    *raft.MemoryStorage
	stored State // the term, vote, commit index and founding mark; the rest is in log
	// applied is the last entry that has been applied, of any kind.
	applied position
	// loadedEnd is where the log ended when the member started, and loadedSince a time by which the disk had that.
	loadedEnd   position
	loadedSince time.Duration
	// blank is the machine's initial state, for a member that recovers again and is given a log from the founding on.
	blank         []byte
	status        Status
	named         string // the cluster, once the disk is known to be its
	logBytes      int    // in the entries applied since the last snapshot
	snapshotBytes int
	compacting    bool // a snapshot is being made on another goroutine
	// lossTerm is the latest term in which a majority is known to have been recovering, and commandTerm that of the
	// latest command applied (lossterm.go).
	lossTerm, commandTerm uint64

	showedLife time.Duration // when a leader last wrote to all its followers
	heard      time.Duration // when the leader was last heard
	timeout    time.Duration // when a follower campaigns, before any slack for slow disks (slack.go) is added
	// savedAt is when its latest save ended. It heard nothing during that, so with slow disks its wait for a leader runs
	// from then.
	savedAt  time.Duration
	slowSave slowSave
	// suspectsDisks says that a leader has been heard since the last tryDisk.
	suspectsDisks bool
	ballot        ballot     // this member's latest, as a candidate
	asked         uint64     // the number of the ballot that it is answering
	pulse         node.Timer // a leader's heartbeat, or a follower's election timeout
	work          node.Timer // runs advance soon

	unsent    []*request // not yet handed to Raft
	proposals []*request // in log order
	reads     []*request // in the order asked
	// lastRead numbers the latest round of heartbeats that reads wait for.
	lastRead uint64
	// stopping is Stop's callback, until the member has halted.
	stopping func()
}

// request is a call of Propose, a change of the roster, or with neither a call of Confirm.
type request struct {
	command []byte
	change  *rosterChange
	// term is the one that this member led when it was asked, or 0. The request fails in any other.
	term uint64
	id   uint64 // a proposal's log index, or a read's number
	// done is called exactly once.
	done func(any, error)
}

// New starts a member. It takes part once it has recovered.
func New(env node.Env, opts Options) (*Member, error) {
	if opts.Index < 0 || opts.Index >= len(opts.Peers) {
		return nil, fmt.Errorf("controller index %d is outside the list of %d controllers", opts.Index, len(opts.Peers))
	}
	if opts.Listen == "" {
		opts.Listen = opts.Peers[opts.Index]
	}
	m := &Member{env: env, opts: opts, status: Status{Leader: NoLeader, Recovering: "starting"}}
	m.about, m.given = About{Addr: opts.Peers[opts.Index], Name: env.Self().Name}, givenRoster(opts.Peers)
	m.blank = opts.Machine.Snapshot()
	state, err := m.load()
	if err != nil {
		return nil, err
	}
	if state.Restoring && state.Members() != len(opts.Peers) {
		return nil, errors.New(miscounted(state.Members(), len(opts.Peers)))
	}
	m.loadedEnd, m.loadedSince = state.end(), env.Now()-opts.DiskIdle
	m.latest = state.rostersFrom(state.Commit)[0]
	m.addr, err = env.Listen(opts.Listen, m.accept)
	if err != nil {
		return nil, err
	}
	m.pulse, m.work = env.NewTimer(m.onPulse), env.NewTimer(m.advance)
	m.mesh = &mesh{m: m, in: map[string]*inbound{}}
	m.recovery = newRecovery(m, state)
	return m, nil
}

func miscounted(saved, listed int) string {
	return fmt.Sprintf("the log belongs to a cluster of %d controllers, but %d are listed", saved, listed)
}

func (m *Member) accept(c node.Conn) node.Handler {
	if c.Peer().Role == node.Controller {
		return &inbound{mesh: m.mesh, conn: c}
	}
	if m.opts.Accept == nil {
		return nil
	}
	return m.opts.Accept(c)
}

// Addr is the bound address.
func (m *Member) Addr() string { return m.addr }

// Status returns what OnChange last reported.
func (m *Member) Status() Status { return m.status }

// AllRead returns the lowest Options.Reads among the members. One that is out of touch counts as 0.
func (m *Member) AllRead() int {
	lowest := m.opts.Reads
	for _, p := range m.Roster().Peers {
		if in := m.mesh.in[p.Addr]; in != nil {
			lowest = min(lowest, in.reads)
		} else if p.Addr != m.about.Addr {
			return 0
		}
	}
	return lowest
}

// Propose saves a command, which must not be empty. done gets Apply's result once a majority has the command on disk,
// or else ErrNotLeader or ErrInDoubt. Commands are applied in the order proposed, and only by the term that took them.
func (m *Member) Propose(command []byte, done func(result any, err error)) {
	if len(command) == 0 {
		panic("consensus: empty command")
	}
	m.submit(&request{command: command, done: done})
}

// Confirm calls done with nil once a majority has confirmed, after this call, that this member leads. The state machine
// then holds everything that was saved before the call. Otherwise done gets ErrNotLeader, within about two seconds.
func (m *Member) Confirm(done func(error)) {
	m.submit(&request{done: func(_ any, err error) { done(err) }})
}

// submit queues a request for advance, which runs from a timer. That keeps callbacks out of the caller's own call.
func (m *Member) submit(r *request) {
	if m.status.Leading {
		r.term = m.status.Term
	}
	m.unsent = append(m.unsent, r)
	m.work.Set(m.env.Now())
}

// Stop hands the leadership over if this member has it, leaves the cluster and calls done, within a second.
func (m *Member) Stop(done func()) {
	m.stopping = done
	m.Yield()
	m.env.NewTimer(m.halt).Set(m.env.Now() + handoverTimeout)
}

// halt leaves the cluster for good.
func (m *Member) halt() {
	m.raft = nil
	if m.recovery != nil {
		m.recovery.timer.Set(node.Never)
		m.recovery = nil
	}
	m.pulse.Set(node.Never)
	m.mesh.close()
	m.setStatus(Status{Term: m.status.Term, Leader: NoLeader})
	if done := m.stopping; done != nil {
		m.stopping = nil
		done()
	}
}

// fail stops a member whose disk or snapshot has failed. To go on, it would have to acknowledge what it may not have
// saved.
func (m *Member) fail(err error) {
	m.env.Log().Error("leaving the cluster", "err", err)
	m.halt()
	if m.opts.OnFailure != nil {
		m.opts.OnFailure(err)
	}
}

// join starts Raft on a state that is known to hold every promise that this member ever made.
func (m *Member) join(s State) error {
	m.log, m.commandTerm = raft.NewMemoryStorage(), 0
	m.stored = State{Term: s.Term, Vote: s.Vote, Commit: s.Commit, Founding: s.Founding}
	hard := &pb.HardState{Term: &s.Term, Vote: &s.Vote, Commit: &s.Commit}
	err := errors.Join(m.log.ApplySnapshot(s.Snapshot), m.log.Append(s.Entries), m.log.SetHardState(hard), m.restore(s.Snapshot))
	if err != nil {
		return err
	}
	m.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        m.id,
		HeartbeatTick:             1,
		ElectionTick:              int(quorumCheck / heartbeat),
		Storage:                   m.log,
		Applied:                   m.applied.Index,
		MaxSizePerMsg:             1 << 20,
		MaxInflightMsgs:           64,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    raftLogger{m.env.Log()},
	})
	if err != nil {
		return err
	}
	m.recovery = nil
	m.electSoon()
	m.advance()
	return nil
}

// state returns what the disk holds.
func (m *Member) state() State {
	s := m.stored
	// A MemoryStorage fails only on indexes outside its bounds, and these are its bounds.
	s.Snapshot, _ = m.log.Snapshot()
	if first, last := s.Snapshot.GetMetadata().GetIndex()+1, m.lastIndex(); first <= last {
		s.Entries, _ = m.log.Entries(first, last+1, 1<<62)
	}
	return s
}

func (m *Member) lastIndex() uint64 {
	last, _ := m.log.LastIndex() // never fails
	return last
}

// setStatus fails the requests of a leadership that has ended, and reports the change.
func (m *Member) setStatus(s Status) {
	if s == m.status {
		return
	}
	proposals, reads := m.proposals, m.reads
	m.status, m.proposals, m.reads = s, nil, nil
	if m.opts.OnChange != nil {
		m.opts.OnChange(s)
	}
	for _, r := range proposals {
		r.done(nil, ErrInDoubt)
	}
	for _, r := range reads {
		r.done(nil, ErrNotLeader)
	}
}

// raftID turns an index in Peers into a Raft ID, where 0 means none.
func raftID(index int) uint64 { return uint64(index + 1) }

func peerIndex(id uint64) int { return int(id) - 1 }
