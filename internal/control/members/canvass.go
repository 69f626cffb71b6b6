package members

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/registrar"
)

// canvass asks registrars what they know, for a controller that doesn't lead yet. It tells them nothing.
type canvass struct {
	env     node.Env
	cluster string // whose keepsakes are wanted, if any
	onReply func()
	replies map[string]reply // the latest, by address
	askAt   map[string]time.Duration
}

// reply is how one question to a registrar ended.
type reply struct {
	registrar.Account
	err error
	at  time.Duration // when it was asked
}

// isStopped reports whether a dial's error shows that the host is up, and that nothing listens there. Silence shows nothing.
func isStopped(err error) bool { return errors.Is(err, syscall.ECONNREFUSED) }

func newCanvass(env node.Env, cluster string, onReply func()) *canvass {
	return &canvass{env: env, cluster: cluster, onReply: onReply, replies: map[string]reply{}, askAt: map[string]time.Duration{}}
}

// ask puts the question to each of those registrars that is due for one.
func (c *canvass) ask(addrs []string) {
	now := c.env.Now()
	for _, addr := range addrs {
		if now < c.askAt[addr] {
			continue
		}
		c.askAt[addr] = node.Never
		askOnce(c.env, addr, c.cluster, func(a registrar.Account, err error) {
			c.replies[addr], c.askAt[addr] = reply{a, err, now}, now+askEvery
			c.onReply()
		})
	}
}

// question is one inquiry that tells the registrar nothing, on a connection of its own.
type question struct {
	conn  node.Conn
	timer node.Timer
	done  func(registrar.Account, error)
}

func askOnce(env node.Env, addr, cluster string, done func(registrar.Account, error)) {
	q := &question{done: done}
	q.timer = env.NewTimer(func() { q.end(registrar.Account{}, fmt.Errorf("no registrar has answered there in %v", silentAfter)) })
	q.timer.Set(env.Now() + silentAfter)
	q.conn = env.Dial(addr, node.Registrar, q)
	node.SendJSON(q.conn, registrar.KindInquiry, registrar.Inquiry{Cluster: cluster, You: addr})
}

func (q *question) end(a registrar.Account, err error) {
	q.conn.Close()
	q.timer.Set(node.Never)
	q.done(a, err)
}

func (*question) Opened(node.Conn) {}

func (q *question) Closed(_ node.Conn, err error) {
	q.end(registrar.Account{}, fmt.Errorf("no registrar answers there: %w", err))
}

func (q *question) Frame(_ node.Conn, kind byte, body []byte) { q.end(readAccount(kind, body)) }
