package host

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/node"
)

// ErrRestarted ends the requests that were open when an agent came back with nothing running.
var ErrRestarted = errors.New("its agent was restarted")

var errNameTaken = errors.New("another agent has joined under this name")

// CrewOptions configure a Crew.
type CrewOptions struct {
	Listen string
	Hosts  int    // how many agents to take
	Build  string // the version that they must have
	// Joined is called when an agent arrives, and again each time that it returns with nothing running.
	Joined func(r *Remote)
	Event  func(r *Remote, e *Event)
}

// Crew is a bench's side of its agents.
type Crew struct {
	env  node.Env
	opts CrewOptions
	run  uint64
	// Addr is where it listens. Remotes are the agents so far, in order of name.
	Addr    string
	Remotes []*Remote
}

// Remote is one agent, as its bench sees it.
type Remote struct {
	Name string
	Profile

	env     node.Env
	session uint64
	channel channel[Request, Event]
	skew    node.Skew
	heard   time.Duration
	lastID  uint64
	waiting map[uint64]func(*Reply, error)
}

// NewCrew starts listening for agents.
func NewCrew(env node.Env, opts CrewOptions) (c *Crew, err error) {
	c = &Crew{env: env, opts: opts, run: env.Rand().Uint64()}
	env.EachTurn(func() {
		for _, r := range c.Remotes {
			r.channel.flush(false)
		}
	})
	c.Addr, err = env.Listen(opts.Listen, func(conn node.Conn) node.Handler {
		if conn.Peer().Role != node.Host {
			return nil
		}
		return &call{crew: c}
	})
	return c, err
}

// Runs reports whether the host takes a role.
func (p *Profile) Runs(role node.Role) bool {
	return len(p.Roles) == 0 || slices.Contains(p.Roles, role)
}

// Ask sends a request. Done may be nil. It waits out a partition, and fails if the agent is restarted meanwhile.
func (r *Remote) Ask(req Request, done func(*Reply, error)) {
	if done != nil {
		r.lastID++
		req.ID, r.waiting[r.lastID] = r.lastID, done
	}
	r.channel.add(req)
}

// Silence is how long it is since the agent was last heard.
func (r *Remote) Silence() time.Duration { return r.env.Now() - r.heard }

// Present reports whether the agent is in touch.
func (r *Remote) Present() bool { return r.channel.conn != nil && r.Silence() < silenceTimeout }

// Clock returns what the host's Clock shows at a time on the bench's own, less the quickest trip from there to here.
func (r *Remote) Clock(t time.Duration) time.Duration { return t - r.skew.Local(0) }

func (c *Crew) greet(conn node.Conn, h *hello) (*Remote, error) {
	name := conn.Peer().Name
	i, found := slices.BinarySearchFunc(c.Remotes, name, func(r *Remote, name string) int { return cmp.Compare(r.Name, name) })
	switch {
	case h.Build != c.opts.Build:
		return nil, fmt.Errorf("host %s runs %s, and the bench runs %s", name, h.Build, c.opts.Build)
	case h.Cores < 1:
		return nil, fmt.Errorf("host %s has no cores", name)
	case !found && len(c.Remotes) == c.opts.Hosts:
		return nil, fmt.Errorf("the bench has its %d hosts, and %s isn't one of them", c.opts.Hosts, name)
	case !found:
		c.Remotes = slices.Insert(c.Remotes, i, &Remote{Name: name, env: c.env})
	}
	r := c.Remotes[i]
	known := found && r.session == h.Session
	if !known && r.Present() {
		return nil, fmt.Errorf("%w: %s", errNameTaken, name)
	}
	if r.channel.conn != nil {
		r.channel.conn.Close()
	}
	node.SendJSON(conn, kindWelcome, welcome{Run: c.run, Known: known})
	lost := r.waiting
	if !known {
		*r = Remote{Name: name, Profile: h.Profile, env: c.env, session: h.Session, waiting: map[uint64]func(*Reply, error){}}
	}
	r.channel.attach(conn)
	r.heard = c.env.Now()
	if !known {
		c.opts.Joined(r)
		for _, id := range slices.Sorted(maps.Keys(lost)) {
			lost[id](nil, fmt.Errorf("host %s: %w", name, ErrRestarted))
		}
	}
	return r, nil
}

func (c *Crew) deliver(r *Remote, body []byte) error {
	b, err := r.channel.receive(body)
	if err != nil {
		return err
	}
	r.skew.Observe(b.Sent, c.env.Now())
	for i := range b.Items {
		e := &b.Items[i]
		e.At = r.skew.Local(e.At)
		if e.Reply == nil {
			c.opts.Event(r, e)
		} else if done := r.waiting[e.Reply.ID]; done != nil {
			delete(r.waiting, e.Reply.ID)
			e.Reply.At = e.At
			if e.Reply.Error == "" {
				done(e.Reply, nil)
			} else {
				done(nil, fmt.Errorf("host %s: %s", r.Name, e.Reply.Error))
			}
		}
	}
	return nil
}

// call is one connection from an agent.
type call struct {
	crew   *Crew
	remote *Remote
}

func (l *call) Opened(node.Conn) {}

func (l *call) Closed(conn node.Conn, _ error) {
	if l.remote != nil && l.remote.channel.conn == conn {
		l.remote.channel.attach(nil)
	}
}

func (l *call) Frame(conn node.Conn, kind byte, body []byte) {
	var h hello
	var err error
	switch {
	case kind == kindHello && l.remote == nil && json.Unmarshal(body, &h) == nil:
		l.remote, err = l.crew.greet(conn, &h)
		if err != nil {
			node.SendJSON(conn, kindWelcome, welcome{Refusal: err.Error(), Later: errors.Is(err, errNameTaken)})
		}
	case kind == kindHeartbeat && l.remote != nil:
		l.remote.heard = l.crew.env.Now()
		l.remote.channel.flush(true)
	case kind == kindBatch && l.remote != nil:
		err = l.crew.deliver(l.remote, body)
	default:
		err = errors.New("bad frame")
	}
	if err != nil {
		l.crew.env.Log().Debug("dropped an agent", "host", conn.Peer().Name, "err", err)
		conn.Close()
		l.Closed(conn, nil)
	}
}
