package control

import (
	"time"

	"larkspur/internal/node"
)

// A leader may have a majority and still be cut off from the cloud, or from every dispatcher. It can't know whether the
// others are better off, so it saves what it lacks, and a follower that has it takes over. When the cloud itself is down
// no one does, and the leader keeps what it knows.

const (
	// cloudlessAfter is how long the cloud may be silent. It is as long as one call waits for its answer.
	cloudlessAfter = 2 * time.Second
	// deafAfter is how long every dispatcher may be silent. In that time one can pass over two frozen controllers.
	deafAfter = 3 * time.Second
	// tryEvery is the mean time between a follower's tries, which leaves most of the 10 s of a budget cut for the releases.
	tryEvery = 500 * time.Millisecond
	// dialedFor is how long dispatchers must have been dialing a follower. One that has just started tries every controller.
	dialedFor = time.Second
)

// Cutoff says what the leader of one term can't reach. It means nothing in a later term.
type Cutoff struct {
	Term        uint64 `json:"term"`
	Cloud       bool   `json:"cloud,omitempty"`
	Dispatchers bool   `json:"dispatchers,omitempty"`
}

// in returns the cutoff as it stands in a term.
func (c Cutoff) in(term uint64) Cutoff {
	if c.Term != term {
		return Cutoff{Term: term}
	}
	return c
}

// noteCutoff writes into a draft any change in what the leader can't reach.
func (l *leader) noteCutoff(d *draft, now time.Duration) {
	was, is := d.base.Cutoff.in(l.term), Cutoff{
		Term:        l.term,
		Cloud:       l.opts.Provider != nil && !l.account.settled && now-l.account.reached > cloudlessAfter,
		Dispatchers: len(d.base.Roster.Dispatchers) > 0 && now-l.health.heard > deafAfter,
	}
	note := func(what string, was, is bool) {
		if is && !was {
			d.note("the leader can't reach %s", what)
		} else if was && !is {
			d.note("the leader reaches %s again", what)
		}
	}
	if is != was {
		d.change.Cutoff = &is
		note("the cloud", was.Cloud, is.Cloud)
		note("any dispatcher", was.Dispatchers, is.Dispatchers)
	}
}

// understudy is a follower's readiness to take over from a leader that is cut off.
type understudy struct {
	c       *Controller
	timer   node.Timer
	armed   bool
	pinging bool
	dialed  time.Duration // when a dispatcher first dialed since the leader lacked them, or Never
}

func newUnderstudy(c *Controller) *understudy {
	u := &understudy{c: c, dialed: node.Never}
	u.timer = c.env.NewTimer(u.try)
	return u
}

// arm follows each saved version. The jitter gives every follower a chance to be first.
func (u *understudy) arm() {
	env, lacks := u.c.env, u.c.state.Cutoff
	if !lacks.Dispatchers {
		u.dialed = node.Never
	}
	if !u.armed && (lacks.Cloud || lacks.Dispatchers) {
		u.armed = true
		u.timer.Set(env.Now() + time.Duration(env.Rand().Int64N(int64(2*tryEvery))))
	}
}

// dialedByDispatcher notes that a dispatcher reaches this controller.
func (u *understudy) dialedByDispatcher() {
	if u.lacks().Dispatchers {
		u.dialed = min(u.dialed, u.c.env.Now())
	}
}

// lacks returns what the present leader can't reach, if this controller follows it.
func (u *understudy) lacks() Cutoff {
	if u.c.leader != nil {
		return Cutoff{}
	}
	return u.c.state.Cutoff.in(u.c.member.Status().Term)
}

func (u *understudy) try() {
	c, lacks := u.c, u.lacks()
	if u.armed = false; c.state.Cutoff.Term < c.member.Status().Term {
		u.dialed = node.Never
		return
	}
	u.arm()
	if lacks.Dispatchers && c.env.Now()-dialedFor >= u.dialed {
		u.takeOver("dispatchers")
	}
	if lacks.Cloud && !u.pinging && c.opts.Provider != nil {
		u.pinging = true
		c.opts.Provider.Ping(func(err error) {
			if u.pinging = false; err == nil && u.lacks().Cloud {
				u.takeOver("the cloud")
			}
		})
	}
}

func (u *understudy) takeOver(reaches string) {
	u.c.env.Log().Warn("taking over from a leader that is cut off", "from", reaches)
	u.c.member.AskToLead()
}
