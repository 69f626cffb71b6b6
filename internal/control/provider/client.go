package provider

import (
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// Frame kinds between a controller and the simulated cloud. The controller dials. Kinds below 16 belong to an earlier
// protocol, so that two builds that don't match fail at the first frame.
const (
	KindLaunch   byte = iota + 16 // controller: Call
	KindWithdraw                  // controller: Call
	KindRelease                   // controller: Call
	KindList                      // controller: Call
	KindPing                      // controller: Call
	KindReply                     // cloud: Reply, at most one for each call
	KindNotices                   // cloud: []Notice
	KindMark                      // controller: Call
)

// Call is the body of a controller's frame.
type Call struct {
	Number  uint64  `json:"number"`
	Cluster string  `json:"cluster,omitempty"`
	Request Request `json:"request,omitzero"`
	// Expires is a time on the cloud's clock, or 0 for never.
	Expires time.Duration `json:"expires,omitempty"`
	IDs     []string      `json:"ids,omitempty"`
	Mark    string        `json:"mark,omitempty"`
	Page    string        `json:"page,omitempty"`
}

// Reply answers the call with the same Number.
type Reply struct {
	Number  uint64        `json:"number"`
	Now     time.Duration `json:"now"` // on the cloud's clock
	Error   Error         `json:"error,omitempty"`
	Outcome Outcome       `json:"outcome,omitzero"`
	Ended   []string      `json:"ended,omitempty"`
	Page    Page          `json:"page,omitzero"`
}

// callTimeout is how long a call waits for its reply. The simulated cloud needs milliseconds, and one write to its disk.
const callTimeout = 2 * time.Second

// Client is the Provider for the simulated cloud. It dials when it has a call to make.
type Client struct {
	// Cluster is the tag on this cluster's machines. Clusters that share one cloud need different tags.
	Cluster string

	env     node.Env
	addr    string
	conn    node.Conn
	calls   uint64
	waiting []waiter // oldest first
	timer   node.Timer
	notice  func(Notice)
	mark    string
	// heard is when the latest reply came, and cloudNow is the time on the cloud's clock that it carried.
	heard, cloudNow time.Duration
	timed           bool // that reply came on this connection, so the cloud hasn't restarted on another clock
}

type waiter struct {
	number uint64
	sent   time.Duration
	done   func(Reply, error)
}

// NewClient returns a client of the cloud at addr.
func NewClient(env node.Env, addr string) *Client {
	c := &Client{env: env, addr: addr}
	c.timer = env.NewTimer(c.timeOut)
	return c
}

// Launch implements Provider.
func (c *Client) Launch(r Request, expires time.Duration, done func(Outcome, error)) {
	if expires != node.Never && !c.timed {
		c.Ping(func(err error) {
			if err != nil {
				done(Outcome{}, err)
			} else {
				c.Launch(r, expires, done)
			}
		})
		return
	}
	call := Call{Request: r}
	if expires != node.Never {
		call.Expires = c.cloudNow + expires - c.heard
	}
	c.call(KindLaunch, call, func(r Reply, err error) { done(r.Outcome, err) })
}

// Withdraw implements Provider.
func (c *Client) Withdraw(r Request, done func(Outcome, error)) {
	c.call(KindWithdraw, Call{Request: r}, func(r Reply, err error) { done(r.Outcome, err) })
}

// Release implements Provider.
func (c *Client) Release(ids []string, done func([]string, error)) {
	c.call(KindRelease, Call{IDs: ids, Mark: c.mark}, func(r Reply, err error) { done(r.Ended, err) })
}

// Sign implements Provider.
func (c *Client) Sign(mark string, _ ...string) { c.mark = mark }

// List implements Provider.
func (c *Client) List(page string, done func(Page, error)) {
	c.call(KindList, Call{Page: page}, func(r Reply, err error) { done(r.Page, err) })
}

// Ping implements Provider.
func (c *Client) Ping(done func(error), _ ...string) {
	c.call(KindPing, Call{}, func(_ Reply, err error) { done(err) })
}

// Terms implements Provider.
func (c *Client) Terms() *Terms { return nil }

// Watch implements Provider.
func (c *Client) Watch(notice func(Notice)) { c.notice = notice }

func (c *Client) call(kind byte, call Call, done func(Reply, error)) {
	if c.conn == nil {
		c.conn = c.env.Dial(c.addr, node.Cloud, c)
	}
	c.calls++
	call.Number, call.Cluster = c.calls, c.Cluster
	c.waiting = append(c.waiting, waiter{c.calls, c.env.Now(), done})
	c.setTimer()
	checked.SendJSON(c.conn, kind, call)
}

func (c *Client) setTimer() {
	if len(c.waiting) == 0 {
		c.timer.Set(node.Never)
	} else {
		c.timer.Set(c.waiting[0].sent + callTimeout)
	}
}

// take removes a waiting call, and returns its done function.
func (c *Client) take(i int) func(Reply, error) {
	done := c.waiting[i].done
	c.waiting = slices.Delete(c.waiting, i, i+1)
	c.setTimer()
	return done
}

// timeOut fails the oldest call. If no reply at all has come since it was sent, the connection is given up too.
func (c *Client) timeOut() {
	if c.heard > c.waiting[0].sent {
		c.take(0)(Reply{}, ErrNoReply)
	} else {
		c.hangUp()
	}
}

func (c *Client) hangUp() {
	c.conn.Close()
	c.timer.Set(node.Never)
	waiting := c.waiting
	c.conn, c.waiting, c.timed = nil, nil, false
	for _, w := range waiting {
		w.done(Reply{}, ErrNoReply)
	}
}

// Opened implements node.Handler.
func (c *Client) Opened(node.Conn) {}

// Closed implements node.Handler.
func (c *Client) Closed(node.Conn, error) { c.hangUp() }

// Frame implements node.Handler.
func (c *Client) Frame(_ node.Conn, kind byte, body []byte) {
	var r Reply
	var notices []Notice
	switch {
	case kind == KindNotices && checked.ReadJSON(kind, body, &notices) == nil:
		for _, n := range notices {
			if c.notice != nil {
				c.notice(n)
			}
		}
	case kind == KindReply && checked.ReadJSON(kind, body, &r) == nil:
		c.heard, c.cloudNow, c.timed = c.env.Now(), r.Now, true
		switch i := slices.IndexFunc(c.waiting, func(w waiter) bool { return w.number == r.Number }); {
		case i < 0: // it has timed out
		case r.Error != "":
			c.take(i)(Reply{}, r.Error)
		default:
			c.take(i)(r, nil)
		}
	default:
		c.env.Log().Warn("bad frame from the cloud", "kind", kind)
		c.hangUp()
	}
}
