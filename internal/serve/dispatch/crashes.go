package dispatch

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

// This file keeps the cell's retry.Crashes, and shares it with the other dispatchers. Any of them may get a fatal query next,
// and may hold the pool's last server.

// The other dispatchers are told of crashes at most every tellEvery, on connections that last for tellWait.
const tellEvery, tellWait = 50 * time.Millisecond, time.Second

func (q *query) content(rows *wire.Rows) retry.Content {
	c := retry.Content{Rows: rows}
	if q.ranking { // otherwise the model doesn't get the shopper
		c.Salt = rows.Shopper
	}
	if q.track != nil {
		c.Salt ^= q.track.model.target // and not its version's, since a copy may go to any of them
	}
	return c
}

// recognise makes a new query a suspect if servers have gone down under its content. If it mustn't be tried, it returns why.
func (q *query) recognise(now time.Duration, rows *wire.Rows) cause {
	d := q.d
	if d.policy.lane.crashes.Empty() {
		return undecided
	}
	standing, lost := d.policy.lane.crashes.Recall(now, q.content(rows), func(name string) bool {
		return slices.ContainsFunc(d.workers, func(w *worker) bool { return w.serving && w.config.Name == name })
	})
	switch {
	case standing == retry.Condemned:
		return modelFailed
	case standing == retry.Withheld:
		return withheld
	case standing == retry.Suspect && !q.client.relay: // the cell that passed it on may have found the culprit since it told us
		q.troubled().suspicion = retry.SuspectOf(lost)
	}
	return undecided
}

// noteScored notes that a real server has given a query its last scores.
func (w *worker) noteScored(now time.Duration, q *query) {
	crashes := &w.d.policy.lane.crashes
	q.party.Failures.Scored()
	if s := q.setback; s != nil && s.struckOn == w {
		s.struckOn = nil
	}
	if !crashes.Empty() {
		crashes.Scored(q.content(q.rows()))
		w.d.tellPeersSoon(now)
	}
	crashes.Sample(now, q.content(q.rows()))
}

func (d *Dispatcher) tellPeersSoon(now time.Duration) {
	l := &d.policy.lane
	if hasNews := l.crashes.HasUntold() || len(l.untoldDebuts) > 0; hasNews && !l.telling {
		l.telling = true
		d.env.NewTimer(d.tellPeers).Set(max(now, l.toldAt+tellEvery))
	}
}

func (d *Dispatcher) tellPeers() {
	l, now := &d.policy.lane, d.env.Now()
	l.telling, l.toldAt = false, now
	d.tell(now, teller{crashes: l.crashes.Untold(), debuts: l.untoldDebuts})
	l.untoldDebuts = nil
}

func (d *Dispatcher) tell(now time.Duration, untold teller) {
	for _, peer := range d.snapshot.Membership.Dispatchers {
		if peer.Name != d.env.Self().Name {
			d.env.NewTimer(d.env.Dial(peer.Addr, node.Dispatcher, untold).Close).Set(now + tellWait)
		}
	}
}

// teller is the handler of a connection that carries only this news.
type teller struct {
	crashes wire.Crashes
	debuts  wire.Debuts // see debut.go
}

func (teller) Frame(node.Conn, byte, []byte) {}
func (teller) Closed(node.Conn, error)       {}

func (t teller) Opened(c node.Conn) {
	t.crashes.Send(c)
	if len(t.debuts) > 0 {
		node.SendJSON(c, wire.KindDebuts, t.debuts)
	}
}

// hearCrashes takes what another dispatcher tells.
func (c *client) hearCrashes(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of crashes")
	}
	told, err := wire.ParseCrashes(body)
	if c.d.snapshot != nil {
		c.d.policy.lane.crashes.Hear(now, told)
	}
	return err
}
