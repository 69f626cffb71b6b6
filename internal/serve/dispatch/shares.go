package dispatch

import (
	"slices"
	"time"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/bulletin"
	"larkspur/internal/serve/route"
)

// shares is what clients are told of the cell beyond its weight: its demand, and its part in each model version. It names only
// the versions that the cell has machines for, and those that its relay can't reach. One entry covers all the rest.
type shares struct {
	board  bulletin.Board
	list   []wire.Share // scratch
	intake wire.Shares  // of the gateway in this process

	held, unreachable []*track
	others            float64 // the weight of the rest
	sorted            bool    // the three above are up to date
}

// sortTracks works out which versions to name, and reports whether that has changed.
func (d *Dispatcher) sortTracks(now time.Duration) (changed bool) {
	s := &d.shares
	var held, unreachable []*track
	others := 0.0
	if d.listing.split {
		if d.relay.reaches(0) && !d.relay.connecting(now) && !d.readiness.removed {
			others = route.Relaying
		}
		for _, t := range d.listing.tracks {
			switch {
			case d.policy.machinesOf(t) > 0:
				held = append(held, t)
				t.leveled = d.snapshot.Membership.For(t.usage.ModelID.String()).Subsetted()
			case others > 0 && !t.Dormant && !d.relay.reaches(t.target):
				unreachable = append(unreachable, t)
			}
		}
	}
	changed = others != s.others || !slices.Equal(held, s.held) || !slices.Equal(unreachable, s.unreachable)
	s.held, s.unreachable, s.others, s.sorted = held, unreachable, others, true
	return changed
}

// postShares brings the board up to date with the cell's weights.
func (d *Dispatcher) postShares() {
	s := &d.shares
	s.list = s.list[:0]
	if d.opts.Zone != "" { // otherwise every router takes the cell for one of its own zone, and spills nothing from it
		s.list = append(s.list, wire.Share{Weight: d.weight(), Demand: d.readiness.offered.demand})
	}
	if d.listing.split {
		s.list = append(s.list, wire.Share{Target: wire.OtherVersions, Weight: s.others})
	}
	for _, t := range s.held {
		s.list = append(s.list, wire.Share{Target: t.target, Weight: d.weightOf(t), Intake: s.intake.Of(t.target).Intake, Demand: t.toldDemand})
	}
	for _, t := range s.unreachable {
		s.list = append(s.list, wire.Share{Target: t.target})
	}
	s.board.Set(s.list)
}

// reviewDemand measures the demand for the cell's machines, and posts it.
func (d *Dispatcher) reviewDemand(span time.Duration) {
	d.readiness.offered.review(span, d.readiness.serving > 0)
	for _, t := range d.listing.tracks {
		t.offered.review(span, slices.Contains(d.shares.held, t))
	}
	d.discountChance()
	d.postShares()
	d.shares.board.Refresh()
}

// sendShares goes before each Status.
func (d *Dispatcher) sendShares(c *client) {
	if news := d.shares.board.News(&c.edition); news != nil {
		news.Send(c.conn)
	}
}
