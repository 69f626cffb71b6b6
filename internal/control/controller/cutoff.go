package controller

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/store"
)

// A leader may have a majority and still be cut off from the cloud, or from every dispatcher. It can't know whether the
// others are better off, so it saves what it lacks, and a follower that has it takes over. When the cloud itself is down
// no one does, and the leader keeps what it knows. The cloud outranks the dispatchers, since only it can meet a budget cut.

const (
	// dispatchersTimeout is how long every dispatcher may be silent. In that time one can try and skip two frozen controllers.
	dispatchersTimeout = 3 * time.Second
	// pingEvery is the mean time between a follower's calls to a cloud that the leader lacks.
	pingEvery = 500 * time.Millisecond
	// takeoverAfter is a grace period. A follower that reaches what the leader can't waits that long before it takes over,
	// because when an outage ends for all, the leader catches up too. After a budget cut the ledger must be within the
	// budget in 10 s. With the waits above, this leaves 4 s of those for draining machines.
	takeoverAfter = 750 * time.Millisecond
	// relayAfter is when a follower that only reaches more controllers takes over: after any that has the cloud would have.
	relayAfter = 2*pingEvery + takeoverAfter + 250*time.Millisecond
)

// lacksProvider reports whether this controller was started without the cloud that the pool is rented from.
func (c *Controller) lacksProvider() bool {
	rents := c.state.GroupCount() > 0 || (c.state.Rebuilding && c.state.CountedEpoch > 0)
	return rents && c.opts.Provider == nil
}

// noteCutoff writes into a draft any change in what the leader can't reach.
func (l *leader) noteCutoff(d *store.Draft, now time.Duration) {
	was, is := d.Base.Cutoff.In(l.term), store.Cutoff{
		Term:        l.term,
		Cloud:       l.lacksProvider() || l.ledger.CutOff(),
		Dispatchers: len(d.Base.Membership.Dispatchers) > 0 && now-l.presence.Heard() > dispatchersTimeout,
	}
	if is.Cloud {
		is.Controllers = l.member.OutOfTouch()
	}
	note := func(what string, was, is bool) {
		if is && !was {
			d.Note("the leader can't reach %s", what)
		} else if was && !is {
			d.Note("the leader reaches %s again", what)
		}
	}
	if is != was {
		d.Change.Cutoff = &is
		note("the cloud", was.Cloud, is.Cloud)
		note("any dispatcher", was.Dispatchers, is.Dispatchers)
		if d.Empty() {
			d.Note("the controllers that the leader reaches have changed")
		}
	}
}

// takeoverWatch lets a follower take over from a leader that is cut off.
type takeoverWatch struct {
	c *Controller
	// Each timer has a flag that says whether it, or the call that it makes, is pending.
	ping, takeover  node.Timer
	pinging, taking bool
	// checking is the flag of the ping that a dispatcher's dial prompts.
	checking bool
	// relay is pending for the term relayTerm, unless that is 0.
	relay     node.Timer
	relayTerm uint64
	// cuts stands in where there is no leader to take over from.
	cuts *cutWatch
}

func newTakeoverWatch(c *Controller) *takeoverWatch {
	u := &takeoverWatch{c: c, cuts: newCutWatch(c)}
	u.ping, u.takeover = c.env.NewTimer(u.pingCloud), c.env.NewTimer(u.takeOver)
	u.relay = c.env.NewTimer(func() {
		u.relayTerm = 0
		if u.reachesMore() {
			u.takeOver()
		}
	})
	return u
}

// lacks returns what the present leader can't reach, if this controller follows it.
func (u *takeoverWatch) lacks() store.Cutoff {
	if u.c.leader != nil {
		return store.Cutoff{}
	}
	return u.c.state.Cutoff.In(u.c.member.Status().Term)
}

// arm schedules a ping of the cloud, if the latest version says that the leader can't reach it. The jitter gives every
// follower a chance to be first.
func (u *takeoverWatch) arm() {
	u.cuts.arm()
	if is := u.c.state.Cutoff; is.Controllers != 0 && is.Term != u.relayTerm && u.c.opts.Provider != nil {
		u.relayTerm = is.Term
		u.relay.Set(u.c.env.Now() + relayAfter)
	}
	if env := u.c.env; !u.pinging && u.c.state.Cutoff.Cloud && u.c.opts.Provider != nil {
		u.pinging = true
		u.ping.Set(env.Now() + time.Duration(env.Rand().Int64N(int64(2*pingEvery))))
	}
}

func (u *takeoverWatch) pingCloud() {
	c := u.c
	again := func() {
		u.pinging = false
		if c.state.Cutoff.Term >= c.member.Status().Term {
			u.arm()
		}
	}
	if !u.lacks().Cloud {
		again()
		return
	}
	c.opts.Provider.Ping(func(err error) {
		u.offer(err == nil && u.lacks().Cloud)
		again()
	})
}

// reachesMore reports whether this controller, as the leader, could tell one that the present leader can't. That one may have
// the cloud. If none has, the leadership could go round, so it takes a pending cut unless this controller reaches them all.
func (u *takeoverWatch) reachesMore() bool {
	missing := u.c.member.OutOfTouch()
	return u.lacks().Controllers&^missing&^u.c.member.Bit() != 0 && (missing == 0 || u.c.state.CutPending())
}

// dialedByDispatcher notes that a dispatcher reaches this controller. That is no gain if it would lose the leader's cloud.
func (u *takeoverWatch) dialedByDispatcher() {
	switch lacks := u.lacks(); {
	case !lacks.Dispatchers || u.checking || u.taking:
	case lacks.Cloud || u.c.opts.Provider == nil:
		u.offer(lacks.Cloud || !u.c.lacksProvider())
	default:
		u.checking = true
		u.c.opts.Provider.Ping(func(err error) {
			u.checking = false
			u.offer(err == nil && u.lacks().Dispatchers)
		})
	}
}

// offer starts the wait before a takeover, if this controller is better off than the leader.
func (u *takeoverWatch) offer(betterOff bool) {
	if betterOff && !u.taking {
		u.taking = true
		u.takeover.Set(u.c.env.Now() + takeoverAfter)
	}
}

func (u *takeoverWatch) takeOver() {
	u.taking = false
	if lacks := u.lacks(); lacks.Cloud || lacks.Dispatchers {
		u.c.env.Log().Warn("taking over from a leader that is cut off", "from_cloud", lacks.Cloud, "from_dispatchers", lacks.Dispatchers)
		u.c.member.AskToLead()
	}
}
