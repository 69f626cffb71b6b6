package holdings

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/place"
)

// A version that brings a server down takes its machine out of the pool, and its report of the failure with it. So the tracker
// remembers that apart from the machine, or the version would be tried on one machine after another.

// maxDoublings limits the wait after crashes to about half an hour.
const maxDoublings = 5

// crash is the latest time that a version brought a server down.
type crash struct {
	reason  string
	at      time.Duration
	earlier int  // tries that ended so too
	inLoads bool // no query was running in any of them, so the copies that have loaded may serve on
}

// noteCrashes takes the crashes that are new in a machine's report.
func (t *Tracker) noteCrashes(was *wire.Holdings, is *config.Holdings, now time.Duration) {
	for _, f := range is.Failed {
		if !f.Crashed || slices.Contains(was.Failed, f) {
			continue
		}
		c, repeated := t.crashes[f.String()]
		if repeated && now >= c.at+retryAfter {
			c.earlier++
		}
		c.inLoads = f.InLoad && (c.inLoads || !repeated)
		c.reason, c.at = "it failed on "+is.Machine+": "+f.Reason, now
		t.crashes[f.String()] = c
	}
}

// barCrashers keeps the versions that have lately brought a server down from getting new copies. Each further try of one that
// serves nowhere, or isn't proven, costs the other versions a machine, so its wait doubles.
func (t *Tracker) barCrashers(versions []place.Version, now time.Duration) {
	maps.DeleteFunc(t.crashes, func(id string, _ crash) bool { return t.versions[id] == nil })
	for i, v := range versions {
		c, crashed := t.crashes[v.ID]
		if !crashed {
			continue
		}
		until := c.at + retryAfter
		if d, debuts := t.debuts[v.ID]; !t.held(v.ID) || (debuts && !d.proven) {
			until = c.at + retryAfter<<min(c.earlier, maxDoublings)
		}
		if now < until {
			versions[i].Barred, t.versions[v.ID].failure = true, c.reason
			t.versions[v.ID].crashedLately = !c.inLoads
			t.wakeAt(until)
		}
	}
}

// held reports whether some machine has reported a version as held.
func (t *Tracker) held(id string) bool {
	for _, m := range t.machines {
		if slices.ContainsFunc(m.report.Held, func(h wire.Model) bool { return h.String() == id }) {
			return true
		}
	}
	return false
}
