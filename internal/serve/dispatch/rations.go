package dispatch

import (
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ration"
)

// The cell tells package ration of the queries that it has no room for. Only a client's own connection gets rations, since a gateway's
// or a relay's carries the queries of many tenants.
const (
	// A ration of the machines begins only while the loop is over rationingBusy at work. With CPU to spare, it is better to judge each query.
	rationingBusy = 0.5
	// The machines' ration follows only the refusals that are made with a fair.Supply's Load of rationingLoad or more. So it can't
	// tighten while they lack work, as it would for queries that are too large or too urgent at any load.
	rationingLoad = 0.25
)

var causeRationed = []byte("the machines are busy, and its sender is sending more than they have room for")

func (c *client) scope(of wire.Shortage, target uint64) ration.Scope {
	s := ration.Scope{Of: of, Target: target}
	if c.party.Tenant != nil {
		s.Tenant = c.party.Sender()
	}
	return s
}

// noteArrival counts a query that has reached the gate for that shortage.
func (c *client) noteArrival(at wire.Shortage, target uint64, work float64, keptBack wire.Shortage) {
	if issuer := &c.d.rations; !issuer.Idle(&c.rations) && !c.gateway {
		issuer.Arrive(c.scope(at, target), work, keptBack, &c.rations, c.conn)
	}
}

// noteNoRoom counts one that the gate has refused.
func (c *client) noteNoRoom(now time.Duration, why wire.Shortage, target uint64, work float64) {
	if !c.gateway {
		c.d.rations.Refused(now, c.scope(why, target), work, why == wire.ShortOfCPU || c.d.gate.Busy() > rationingBusy)
	}
}

// refuse ends a query that came with its rows, and that the machines have no room for.
func (q *query) refuse(now time.Duration, why cause) {
	if part, _ := q.divided(); part.queue.Load() >= rationingLoad && !q.isStage {
		q.client.overShare = why == overShare
		q.client.noteNoRoom(now, wire.ShortOfMachines, q.wanted, float64(q.Listed()))
	}
	q.end(now, why)
}

// noteRationed returns the cause for a query that was kept back for want of machines. It counts like its client's latest refusal, so that the
// protections don't take a flood for a mild one. The fair queue isn't told: work that is lost adds to a sender's debt, which would
// have its other queries refused, and so lower its ration without end.
func (q *query) noteRationed() cause {
	r, why := &q.d.recent, backlog
	before := r.refused
	if q.client.overShare {
		why = overShare
		q.noteExcess()
	} else {
		q.noteRefused()
	}
	r.excess, r.rationed = r.excess+1, r.rationed+r.refused-before
	return why
}
