package dispatch

import (
	"fmt"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/memory"
	"larkspur/internal/base/tensor"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/pipeline"
	"larkspur/internal/serve/share"
)

// maxRefusing is how many queries a full dispatcher may hold, without their rows, until their refusals can leave.
const maxRefusing = maxOpenQueries / 4

var (
	errWithheld     error = ingress.NotNow(config.CauseWithheld)
	errUnconfigured error = ingress.NotNow("this dispatcher has no configuration yet")
	errFull         error = ingress.NotNow(causes[noRoom].text)
)

// cellOf is a client as an ingress.Cell.
type cellOf client

// Open returns a query that has been checked and counted, and which is yet to be started.
func (cell *cellOf) Open(now, due time.Duration, in *wire.Query) (_ ingress.ConnCall, shed []byte, _ error) {
	c, d := (*client)(cell), cell.d
	if c.copies != nil {
		return c.openCopy(now, due, in)
	}
	if d.pipelines.Takes(in) {
		party := c.partyOf(in)
		back := wire.WayBack{Usual: c.link.Hop(), Margin: c.margin(in.Deadline)}.Within(in.Deadline)
		return d.pipelines.Open(now, due, in, pipeline.Origin{Cell: cell, Party: party, Share: d.memoryShare(party), Back: back})
	}
	leftOut, lacksInputs := tensor.CutLeftOut(&in.Rows)
	party := c.partyOf(in)
	a, shed, err := c.arrive(now, due, party, in)
	if err != nil {
		return nil, nil, err
	}
	q := d.open(now, c, party, in, a, due)
	if lacksInputs && a.track != nil { // they were chosen for this version
		q.named, q.wanted = true, a.track.target
	}
	if shed == nil && a.track != nil && a.track.model.mirror != nil && !a.named && !c.relay {
		return a.track.model.mirror.Watch(now, (*call)(q), in, leftOut), nil, nil
	}
	return (*call)(q), shed, nil
}

// arrive checks a query, passes it through the host's gate, and counts it as offered. Its results are as in Open.
func (c *client) arrive(now, due time.Duration, party *share.Party, in *wire.Query) (a assignment, shed []byte, err error) {
	d := c.d
	a, err = c.check(in)
	switch {
	case err != nil:
		return a, nil, err
	case party.Revoked() && party.Tenant.Withheld:
		return a, nil, errWithheld
	case party.Revoked():
		return a, nil, auth.ErrNoTenant
	case d.snapshot == nil:
		return a, nil, errUnconfigured
	}
	if !d.hasMemory(party) {
		// Only a refusal that must wait for the registrars is worth opening a query for.
		if !in.NeedsID() || d.queries.open >= memory.Bound(maxOpenQueries+maxRefusing) {
			party.Count(now, false, true)
			return a, nil, errFull
		}
		shed = causes[noRoom].text
	} else {
		shed = c.shed(now, due, party, in)
	}
	d.noteOffered(c, in, a.track)
	c.countOrigin(in.Rows.Count)
	return a, shed, nil
}

func (cell *cellOf) TurnedAway(outcome wire.Outcome) {
	if cell.copies == nil {
		cell.d.CountRefused(outcome, 1)
	}
}

func (cell *cellOf) HasMachines() bool              { return cell.d.readiness.serving > 0 }
func (cell *cellOf) Tenant() (*config.Tenant, bool) { return cell.party.Tenant, cell.party.Revoked() }
func (cell *cellOf) Close()                         { (*client)(cell).close() }

// check returns the version that should score a query, or why the query is invalid.
func (c *client) check(q *wire.Query) (assignment, error) {
	a, features := assignment{}, 0
	if c.d.listing.table != nil {
		a = c.d.assign(q)
		if a.track == nil {
			return a, fmt.Errorf("%s; it has %q", wire.NoSuchModel, c.d.listing.routes.IDs())
		}
		if a.named && !q.Reserved && c.d.isUnused(a.track) { // a gateway has said "not found" itself
			return a, fmt.Errorf("%s: no machine runs %v", wire.NoSuchModel, a.track.usage.ModelID)
		}
		features = a.track.model.Features
	}
	if err := c.d.opts.CheckFormat(q.Rows.Format, features); err != nil && !q.Unpacked && q.KeptBack == wire.NoShortage {
		return a, err
	}
	return a, q.Check()
}

// isUnused reports whether a version is listed only for a rollback, and no machine in reach runs it.
func (d *Dispatcher) isUnused(t *track) bool {
	return t.Dormant && !d.listing.open() && d.policy.machinesOf(t) == 0 && !d.relay.reaches(t.target)
}
