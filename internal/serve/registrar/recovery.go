package registrar

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// recovery gets a restarted registrar's memory back. Its invariant is that the table has each key that was won with a grant which
// this address made after the horizon, in any run, until that key's end. A key that it took over in a handover counts as granted.
//
// Such a key is at majority-1 of the other voters too. So one of them is among any voters+1-majority, which of three registrars
// is both the others. The horizon moves back as far as so many whole copies all reach.
type recovery struct {
	env    node.Env
	server *Server
	// started is when the recovery began. horizon is the time from which the table is known to be complete: at first the
	// same, and earlier once there are enough copies.
	started, horizon time.Duration
	firstRun         bool     // no key was granted before it
	copied           bool     // it has made all the copies that it needs
	restart          *copying // nil until the registrar knows that it is a voter
	handover         *copying // nil unless the leader has ordered one for the present lineup
}

// remembers returns how far back the table is known to be complete. It vouches for nothing until the disk's keys are in, or their summaries.
func (r *recovery) remembers() time.Duration {
	if r.server.isLoading() && !r.server.archive.isPreviewed() {
		return 0
	}
	return min(r.env.Now()-r.horizon, r.server.keys.retains())
}

func (r *recovery) whole() bool { return r.remembers() >= Recent }

func (r *recovery) deep() bool { return r.remembers() >= Keep }

// stranded reports whether copies can't make the memory whole, since a majority is down or has lost its own.
func (r *recovery) stranded() bool { return cmp.Or(r.restart, r.handover).stranded() }

// caughtUp reports whether the registrar has all that the others can give it.
func (r *recovery) caughtUp() bool {
	if c := r.restart; !r.copied {
		restarted := c != nil && r.env.Now()-r.started >= copyAfter && c.copies() >= min(c.needs(), len(c.sources))
		r.copied = restarted || r.tookOver()
	}
	return r.copied || r.deep()
}

// startAgain stops vouching for anything from before now. The keys stay, since they can only show duplicates.
func (r *recovery) startAgain() {
	r.stop()
	r.restart, r.handover = nil, nil
	r.server.keys.births.suspect(r.env.Now())
	r.started, r.horizon, r.firstRun, r.copied = r.env.Now(), r.env.Now(), false, false
}

// follow takes a later lineup. A voter starts to recover from the other voters, unless it has already.
func (r *recovery) follow(lineup config.Lineup, self string) {
	wasStranded, needsNothing := r.stranded(), r.caughtUp() && r.whole()
	r.handover.stop()
	r.handover = nil
	if r.restart != nil && slices.Equal(lineup.Voters(), r.restart.lineup.Voters()) {
		return
	}
	r.restart.stop()
	r.restart = nil
	if !needsNothing && slices.Contains(lineup.Voters(), self) {
		r.restart = newCopying(r, lineup, self)
		if wasStranded { // or its votes would stop counting for a round trip
			r.restart.presumeStranded()
		}
	}
}

// takeOver starts to copy every key that the lineup's voters have granted, unless it has already.
func (r *recovery) takeOver(lineup config.Lineup, self string) {
	if r.handover == nil {
		r.handover = newCopying(r, lineup, self)
		if r.handover.isNewcomers() {
			r.copied, r.firstRun = false, false
		}
	}
}

// tookOver reports whether that is done. A voter's own memory counts as a copy.
func (r *recovery) tookOver() bool {
	c := r.handover
	if c == nil || c.mayImprove() {
		return false
	}
	return c.copies()+int(flag(c.countsOwn())) >= c.needs()
}

func (r *recovery) stop() {
	r.restart.stop()
	r.handover.stop()
}
