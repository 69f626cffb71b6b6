package netloop

import (
	"context"
	"errors"
	"fmt"
	"net"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/handshake"
	"larkspur/internal/base/reach"
)

// Listen implements node.Env. Off loopback it needs a certificate.
func (l *Loop) Listen(addr string, accept func(node.Conn) node.Handler) (string, error) {
	listener, _, err := l.opts.Credentials.Listen(addr)
	if err != nil {
		return "", err
	}
	l.helpers.Go(func() {
		<-l.ctx.Done()
		_ = listener.Close()
	})
	l.helpers.Go(func() {
		for {
			socket, err := listener.Accept()
			switch {
			case errors.Is(err, net.ErrClosed):
				return
			case err != nil: // out of descriptors, most likely
				l.Log().Warn("cannot accept a connection", "error", err)
				time.Sleep(100 * time.Millisecond)
			case !l.strangers.makeRoom(l.accepted.Load() >= int64(l.opts.MaxConns), l.opts.MaxConns/strangerDivisor):
				handshake.TurnAway(socket)
			default:
				l.accepted.Add(1)
				s := l.strangers.add(socket)
				l.helpers.Go(func() { l.admit(s, accept) })
			}
		}
	})
	return listener.Addr().String(), nil
}

// Conns returns how many accepted connections are open or in their handshake, and how many may be.
func (l *Loop) Conns() (open, limit int64) { return l.accepted.Load(), int64(l.opts.MaxConns) }

// admit shakes hands with an accepted socket, off the loop, and then gives it to the role.
func (l *Loop) admit(s *stranger, accept func(node.Conn) node.Handler) {
	ctx, cancel := context.WithTimeout(l.ctx, l.opts.HandshakeTimeout)
	defer cancel()
	k, err := l.shakeHands(ctx, s.socket, l.Self(), l.opts.Credentials, "", "")
	l.strangers.remove(s)
	if err != nil {
		l.accepted.Add(-1)
		if refused := handshake.Refusal(""); errors.As(err, &refused) {
			l.Log().Warn("refused a connection", "from", s.socket.RemoteAddr(), "reason", err)
		}
		return
	}
	k.closed = func() { l.accepted.Add(-1) }
	l.handOver(k, func() {
		c := l.newConn()
		l.adopt(c, k)
		if k.ticket == "" {
			c.handler = accept(c)
		} else {
			c.handler = l.acceptStrand(c, k.ticket)
		}
		if c.handler == nil {
			c.Close()
		}
		c.open()
	})
}

// Dial implements node.Env.
func (l *Loop) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return l.DialAs(l.opts.Credentials, addr, role, h)
}

// DialAs is Dial with other credentials than the loop's.
func (l *Loop) DialAs(creds *auth.Credentials, addr string, role node.Role, h node.Handler) node.Conn {
	return l.dialMain(l.Self(), creds, addr, role, h)
}

// dialMain opens a connection that is no strand.
func (l *Loop) dialMain(self node.Peer, creds *auth.Credentials, addr string, role node.Role, h node.Handler) *conn {
	c := l.dial(self, creds, addr, role, "", h)
	if self.Role == node.Worker {
		c.mayBraid = &inflowMeter{}
	}
	return c
}

// dial opens a connection, or a strand if it has a ticket.
func (l *Loop) dial(self node.Peer, creds *auth.Credentials, addr string, role node.Role, ticket string, h node.Handler) *conn {
	ctx, cancel := context.WithTimeout(l.ctx, l.opts.HandshakeTimeout)
	c := l.newConn()
	c.handler, c.abort = h, cancel
	l.helpers.Go(func() {
		defer cancel()
		var k *link
		began := time.Now()
		socket, err := reach.Dial(ctx, l.opts.Resolver, addr, role)
		if err == nil {
			k, err = l.shakeHands(ctx, socket, self, creds, role, ticket)
		}
		if hasOwnName(l.Self().Role) && l.ctx.Err() == nil { // a client's errors go to its caller
			l.outages.note(l.Log(), node.Peer{Role: role, Name: addr}, began, err)
		}
		if err != nil {
			l.Post(func() { c.fail(fmt.Errorf("connecting to the %s at %s: %w", role, addr, err)) })
			return
		}
		l.handOver(k, func() {
			if c.closed {
				k.close()
				return
			}
			l.adopt(c, k)
			c.markDirty()
			c.open()
		})
	})
	return c
}

// handOver posts take once the lobby has a place, and makes sure that the socket is closed if the loop ends first.
func (l *Loop) handOver(k *link, take func()) {
	l.mu.Lock()
	l.arrivals[k] = struct{}{}
	l.mu.Unlock()
	select {
	case l.turnstile.lobby <- struct{}{}:
	case <-l.ctx.Done():
		return
	}
	l.Post(func() {
		<-l.turnstile.lobby // whatever takes this place is posted to a later turn
		l.mu.Lock()
		delete(l.arrivals, k)
		l.mu.Unlock()
		take()
	})
}

// adopt gives a connection its socket, and has epoll watch that.
func (l *Loop) adopt(c *conn, k *link) {
	c.link = k
	l.conns.add(k.fd, c)
	l.poller.makeRoom(l.conns.count)
	if l.interceptor != nil {
		l.interceptor.Adopt(Socket{c})
	}
	if k.tenure.inQuestion() { // it was still in its handshake when the others were asked
		c.Reserve(kindLink, 0, 0)
	}
	c.rewatch()
}

// open tells the handler, and delivers the frames that came in behind the handshake.
func (c *conn) open() {
	if !c.closed {
		c.lodger.wake()
		c.handler.Opened(c)
		c.decrypt(&c.loop.space, c.link.early)
		c.reportUnfinished()
		c.link.early = nil
	}
}
