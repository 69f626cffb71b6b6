package netloop

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"sync"
	"time"

	"larkspur/internal/base/node"
)

// A certificate proves only a role. So each loop also has a key of its own, and a name belongs to the key under which it is
// connected. If another comes for it, the holder is asked whether it is still there. One that answers keeps the name. One that
// doesn't is taken for the newcomer's earlier run, and loses its connections.

const (
	// kindLink is that of the frames between two loops, since the roles' kinds start at 1. With no body it is the listener's
	// question and the dialer's answer. For the others, see braid.
	kindLink = 0
	// answerWithin is how long a node that restarts may wait, if its host went without closing its connections.
	answerWithin = time.Second
)

var errNameTaken = errors.New("it has fallen silent, and another process has come under its name")

// names knows which process holds each name that is connected to this loop.
type names struct {
	process ed25519.PrivateKey // nil if this loop has no name to hold

	mu   sync.Mutex
	held map[node.Peer]*tenure
}

// tenure is one process's hold on a name. It lasts while that has a connection here.
type tenure struct {
	names   *names
	name    node.Peer
	process string
	// links counts the holder's connections. The tenure ends with the last.
	links int
	asked chan struct{} // nil unless a question is open; closed when it is settled
}

func (n *names) init(opts *Options) {
	n.held = map[node.Peer]*tenure{}
	if opts.Credentials.HasCertificate() && hasOwnName(opts.Self.Role) {
		_, n.process, _ = ed25519.GenerateKey(nil) // the system's generator can't fail
	}
}

// hasOwnName reports whether a role's names must be unique.
func hasOwnName(role node.Role) bool { return role != node.Client && role != node.Operator }

// claimName runs in a handshake. A process without a key gets no tenure, but must respect another's.
func (l *Loop) claimName(ctx context.Context, peer node.Peer, process string) (*tenure, error) {
	n, name := &l.names, node.Peer{Role: peer.Role, Name: peer.Name}
	if !hasOwnName(peer.Role) {
		return nil, nil
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if t := n.held[name]; t != nil && t.process != process {
		if t.asked == nil {
			asked := make(chan struct{})
			t.asked = asked
			l.Post(func() { l.askAfter(t, asked) })
		}
		settled := t.asked
		n.mu.Unlock()
		select {
		case <-settled:
		case <-ctx.Done():
		}
		n.mu.Lock()
	}
	t := n.held[name]
	switch {
	case t != nil && t.process != process:
		return nil, fmt.Errorf("another %s is running under the name %q", name.Role, name.Name)
	case process == "":
		return nil, nil
	case t == nil:
		t = &tenure{names: n, name: name, process: process}
		n.held[name] = t
	}
	t.links++
	return t, nil
}

// askAfter runs on the loop, whose timers allow for its own stalls. It goes on if the newcomer gives up, so that one which
// tries again finds the matter settled.
func (l *Loop) askAfter(t *tenure, question chan struct{}) {
	each := func(do func(*conn)) {
		for c := range l.conns.all {
			if c.link.tenure == t {
				do(c)
			}
		}
	}
	each(func(c *conn) { c.Reserve(kindLink, 0, 0) })
	l.NewTimer(func() {
		t.names.mu.Lock()
		silent := t.asked == question
		if silent {
			t.end()
		}
		t.names.mu.Unlock()
		if silent {
			each(func(c *conn) { c.fail(errNameTaken) })
		}
	}).Set(l.Now() + answerWithin)
}

// hearPresence takes an empty frame of kindLink, and reports whether the connection is one that has them.
func (c *conn) hearPresence() bool {
	switch t := c.link.tenure; {
	case c.link.named:
		c.Reserve(kindLink, 0, 0)
	case t != nil:
		t.names.mu.Lock()
		defer t.names.mu.Unlock()
		t.settle()
	default:
		return false
	}
	return true
}

func (t *tenure) inQuestion() bool {
	if t == nil {
		return false
	}
	t.names.mu.Lock()
	defer t.names.mu.Unlock()
	return t.asked != nil
}

// leave follows the end of one of the tenure's connections. It does nothing to nil.
func (t *tenure) leave() {
	if t == nil {
		return
	}
	t.names.mu.Lock()
	defer t.names.mu.Unlock()
	t.links--
	if t.links == 0 {
		t.end()
	}
}

// end needs the lock.
func (t *tenure) end() {
	t.settle()
	if t.names.held[t.name] == t {
		delete(t.names.held, t.name)
	}
}

// settle needs the lock.
func (t *tenure) settle() {
	if t.asked != nil {
		close(t.asked)
		t.asked = nil
	}
}
