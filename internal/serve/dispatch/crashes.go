package dispatch

import (
	"errors"
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/retry"
)

// This file looks queries up among those that servers have gone down under. See blame.Memory.

func (q *query) content(rows *wire.Rows) retry.Content {
	c := retry.Content{Rows: rows}
	if q.ranking { // otherwise the model doesn't get the shopper
		c.Salt = rows.Shopper
	}
	if q.track != nil {
		c.Salt ^= q.track.model.target // and not its version's, since a copy may go to any of them
	}
	if q.isCopy { // what brings a shadow version down must not be withheld from callers
		c.Salt ^= q.track.target
	}
	return c
}

// recognise makes a new query a suspect if servers have gone down under its content. If it mustn't be tried, it returns why.
func (q *query) recognise(now time.Duration, rows *wire.Rows) cause {
	d := q.d
	if d.blame.Crashes.Empty() {
		return undecided
	}
	standing, lost := d.blame.Crashes.Recall(now, q.content(rows), func(name string) bool {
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
	crashes := &w.d.blame.Crashes
	q.party.Failures.Scored()
	if s := q.setback; s != nil && s.struckOn == w {
		s.struckOn = nil
	}
	if !crashes.Empty() {
		crashes.Scored(q.content(q.rows()))
		w.d.blame.TellSoon(now)
	}
	crashes.Sample(now, q.content(q.rows()))
}

// peerAddrs lists the other dispatchers.
func (d *Dispatcher) peerAddrs() (addrs []string) {
	for _, peer := range d.snapshot.Membership.Dispatchers {
		if peer.Name != d.env.Self().Name {
			addrs = append(addrs, peer.Addr)
		}
	}
	return addrs
}

// hearCrashes takes what another dispatcher tells.
func (c *client) hearCrashes(now time.Duration, body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may tell of crashes")
	}
	told, err := wire.ParseCrashes(body)
	if c.d.snapshot != nil {
		c.d.blame.Crashes.Hear(now, told)
	}
	return err
}
