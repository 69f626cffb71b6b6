package fleet

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// entry is when this leader first saw a machine in its present stage.
type entry struct {
	stage store.Stage
	at    time.Duration
	// inherited says that it was in that stage before this term.
	inherited bool
	// For a booting machine: how long it could have been seen to come up, as of a time.
	waited, asOf time.Duration
	// dispatchers is the membership at that time, which is about what a booting machine was given.
	dispatchers []config.Dispatcher
}

// entry returns a machine's entry, and starts a new one if its stage has changed.
func (f *Fleet) entry(m store.Machine, now time.Duration) *entry {
	if e := f.entered[m.Name]; e == nil || e.stage != m.Stage {
		f.entered[m.Name] = &entry{stage: m.Stage, at: now, asOf: now, inherited: f.state.Version.Number == f.firstVersion}
		f.entered[m.Name].dispatchers = f.state.Membership.Dispatchers
	}
	return f.entered[m.Name]
}

// Advance moves machines on in their lives. It visits only those that aren't simply serving.
func (f *Fleet) Advance(d *store.Draft, now time.Duration) {
	timeout := drainTimeout(d.Settings())
	for _, name := range f.unsettled() {
		m, ok := d.Machine(name)
		if !ok {
			sets.Discard(&f.entered, name)
			sets.Discard(&f.news, name)
			f.presence.Forget(name, now)
			if !f.presence.Knows(name) {
				f.holdings.Forget(name)
			}
			continue
		}
		e := f.entry(m, now)
		switch m.Stage {
		case store.Requested: // see SettleRequests
		case store.Booting:
			f.booting(d, m, e)
		case store.Serving:
			f.serving(d, m)
		case store.Warned:
			f.warned(d, m)
		case store.Draining, store.Evicted:
			f.draining(d, m, now-e.at, timeout)
		}
	}
}

// unsettled returns the names of the machines that may need a move, in order.
func (f *Fleet) unsettled() []string {
	names := map[string]struct{}{}
	sets.Include(names, f.state.Passing(), maps.Keys(f.entered), f.presence.Lost(), maps.Keys(f.news), f.presence.Warned())
	return sets.Sorted(names)
}

// bootGrace is how long past its boot time a machine may take to reach a dispatcher. One whose zone has lost all its other
// machines meanwhile gets only doomedGrace.
const bootGrace, doomedGrace = time.Minute, 10 * time.Second

// graceOf returns the grace of a machine that was launched at some time.
func (f *Fleet) graceOf(t *catalog.Type, launched time.Duration) time.Duration {
	if f.outages.EmptiedSince(t.Zone, launched) {
		return doomedGrace
	}
	return bootGrace
}

// booting waits for a dispatcher to report the machine. The wait stands still while the cloud or the dispatchers are out of reach.
func (f *Fleet) booting(d *store.Draft, m store.Machine, e *entry) {
	if f.cloudAnswers() {
		e.waited += f.presence.Watched(e.asOf)
	}
	e.asOf = max(e.asOf, f.presence.Heard())
	_, warned := f.ledger.ReclaimAt(m.CloudID())
	switch t := d.Settings().Catalog.Find(m.Type); {
	case f.ended(m):
		f.reclaimed(d, m)
	case f.presence.Attached(m.Name) && f.holdings.Warming(m.Name, f.env.Now()): // it can take no other machine's place yet
	case f.presence.Attached(m.Name):
		d.Move(m, store.Serving, "up")
		f.outages.CameUp(m.Type, f.env.Now())
	case warned:
		d.Move(m, store.Draining, "warned while booting")
	case !sharesAddress(e.dispatchers, d.Base.Membership.Dispatchers):
		d.Move(m, store.Draining, "booting with no address that a dispatcher still has")
	case t != nil && f.outages.LaunchedInTheDark(t.Zone, e.at):
		d.Move(m, store.Draining, "launched while their zone was lost")
	case t == nil || e.waited > t.Boot+f.graceOf(t, e.at):
		d.Move(m, store.Draining, "never came up")
		f.outages.NeverUp(m.Type, e.at, f.env.Now())
	}
}

// sharesAddress reports whether a machine that was given one list of dispatchers, if any, can find one of another.
func sharesAddress(given, present []config.Dispatcher) bool {
	return len(given) == 0 || slices.ContainsFunc(given, func(g config.Dispatcher) bool {
		return slices.ContainsFunc(present, func(p config.Dispatcher) bool { return p.Addr == g.Addr })
	})
}

// serving watches for the end of a machine, announced or not.
func (f *Fleet) serving(d *store.Draft, m store.Machine) {
	if f.presence.Unseen(m.Name) > presence.DeadAfter {
		f.outages.Died(m.Type, f.env.Now()-f.presence.Unseen(m.Name))
	}
	switch _, warned := f.reclaimAt(m.Name); {
	case f.ended(m):
		f.reclaimed(d, m)
	case warned:
		d.Move(m, store.Warned, "warned")
	case f.dead(m):
		d.Move(m, store.Draining, "dead")
	default:
		sets.Discard(&f.news, m.Name)
		sets.Discard(&f.entered, m.Name)
	}
}

// dead reports whether a machine has answered no dispatcher for so long that it should be released at once. While the cloud
// doesn't answer it can't be replaced, so it keeps its chance to come back. So it does while most machines are unwell, when
// the fault is likelier to be the network's: see troubles.go.
func (f *Fleet) dead(m store.Machine) bool {
	return f.cloudAnswers() && !f.troubles.shared && f.presence.Unseen(m.Name) > presence.DeadAfter
}

// ReclaimMargin is how long before its reclaim a machine leaves the rating: time to rehearse the smaller pool, and to save.
const ReclaimMargin = 3 * time.Second

// warned lets a machine serve until the cloud takes it. Moves may drain it sooner, once its replacement is up.
func (f *Fleet) warned(d *store.Draft, m store.Machine) {
	switch at, known := f.reclaimAt(m.Name); {
	case f.ended(m):
		f.reclaimed(d, m)
	case known && f.env.Now() >= at && !f.presence.Attached(m.Name):
		d.Move(m, store.Draining, "reclaimed") // a release confirms the end sooner than a listing that lags
	case f.dead(m):
		d.Move(m, store.Draining, "dead")
	case known && f.env.Now() >= at+overstay, !known && f.env.Now() >= f.presence.Began()+usualNotice+overstay:
		d.Move(m, store.Draining, "outlived their notice")
	}
}

// overstay is how long a warned machine may go on running past its notice. A notice can be called off, and the machine, which is no
// longer rated, holds its replacement's money. A leader that was never told a notice's end allows for usualNotice.
const overstay, usualNotice = 10 * time.Second, 2 * time.Minute

// reclaimed deals with a machine that the cloud has ended. It keeps its place in the budget until its minimum bill is over.
func (f *Fleet) reclaimed(d *store.Draft, m store.Machine) {
	if f.ledger.Billed(m.CloudID()) {
		d.Move(m, store.Draining, "reclaimed")
	} else {
		d.Remove(m, "reclaimed")
	}
}

// reclaimAt returns when a machine's notice ends, if the cloud or the machine's own dispatcher has told this leader of one.
func (f *Fleet) reclaimAt(name string) (at time.Duration, known bool) {
	if m, ok := f.state.Lookup(name); ok {
		if at, warned := f.ledger.ReclaimAt(m.CloudID()); warned {
			return at, true
		}
	}
	at, known = f.presence.NoticeEnds(name)
	return at, known
}

// noticeLeft returns how much longer a warned machine may be counted on.
func (f *Fleet) noticeLeft(name string, now time.Duration) time.Duration {
	if at, known := f.reclaimAt(name); known {
		return at - ReclaimMargin - now
	}
	// A new leader doesn't know yet. It waits a moment to be told, and then assumes the worst.
	return f.presence.Began() + ReclaimMargin - now
}
