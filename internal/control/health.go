package control

import (
	"slices"
	"time"

	"larkspur/internal/config"
)

const (
	// quietAfter is when a dispatcher that sends no summary counts as silent.
	quietAfter = 2 * time.Second
	// missingAfter is how long a machine may be at no dispatcher and still count. A move between two takes less.
	missingAfter = 2 * time.Second
)

// health knows which machines are serving, from what dispatchers report.
//
// Each dispatcher's claims are kept apart. Reports from two of them can arrive in any order, so with a single owner
// for each machine, a late "gone" from the old one would cancel the "serving" from the new.
type health struct {
	cells map[string]*cell
	// inherited holds the machines that were serving under the previous leader, and that no one has reported since.
	inherited map[string]struct{}
	pool      int // how many were inherited
	began     time.Duration
	heard     time.Duration // from any dispatcher
	complete  bool          // every dispatcher in the roster has reported

	claims map[string]int           // how many cells claim each machine, inherited included
	lost   map[string]time.Duration // when the last claim ended
	own    map[string]string        // the types of the operator's machines
	bound  map[string]string        // the dispatcher that each machine left for, until one claims it
	// sawReal says that a machine with a real model has been reported, in any state.
	sawReal bool
	// blind says that a silent dispatcher seems to be serving still, so machines may have moved to it unseen.
	blind bool
}

type cell struct {
	machines map[string]struct{}
	heard    time.Duration
	died     bool // its connection closed while it was reporting, which a partition or a freeze doesn't do
}

func newHealth(c *Config, now time.Duration) *health {
	h := &health{
		cells: map[string]*cell{}, inherited: map[string]struct{}{}, began: now, heard: now,
		claims: map[string]int{}, lost: map[string]time.Duration{}, own: map[string]string{}, bound: map[string]string{},
	}
	for name, m := range c.machines {
		if !m.coming() {
			h.claim(h.inherited, name)
		}
	}
	h.pool = len(h.inherited)
	return h
}

func (h *health) claim(set map[string]struct{}, name string) {
	if _, ok := set[name]; !ok {
		set[name] = struct{}{}
		h.claims[name]++
		discard(&h.lost, name)
	}
}

func (h *health) disclaim(set map[string]struct{}, name string, now time.Duration) {
	if _, ok := set[name]; !ok {
		return
	}
	delete(set, name)
	if h.claims[name]--; h.claims[name] == 0 {
		delete(h.claims, name)
		h.lost[name] = now
	}
}

func (h *health) disclaimAll(set map[string]struct{}, now time.Duration) {
	for name := range set {
		h.disclaim(set, name, now)
	}
}

// hear takes one summary.
func (h *health) hear(dispatcher string, s *config.Summary, now time.Duration) {
	c := h.cells[dispatcher]
	if c == nil {
		c = &cell{machines: map[string]struct{}{}}
		h.cells[dispatcher] = c
	}
	h.heard, c.heard, c.died = now, now, false
	if s.Full {
		h.disclaimAll(c.machines, now)
	}
	for _, m := range s.Machines {
		h.sawReal = h.sawReal || m.Model.Real
		if m.State == config.Serving {
			h.claim(c.machines, m.Name)
			if m.Own {
				h.own[m.Name] = m.Type
			}
		} else {
			h.disclaim(c.machines, m.Name, now)
			if m.State == config.Gone && m.To != "" {
				h.bound[m.Name] = m.To
			}
		}
		h.disclaim(h.inherited, m.Name, now)
	}
}

// hungUp notes that a dispatcher's end of its link has closed.
func (h *health) hungUp(dispatcher string, now time.Duration) {
	if h.reporting(dispatcher, now) {
		h.cells[dispatcher].died = true
	}
}

// follow credits a silent dispatcher with the machines that it welcomed. It can't report them, and they would otherwise
// be out of the rating for as long as it was cut off from the controllers, while they served.
func (h *health) follow(now time.Duration) {
	for name, to := range h.bound {
		c := h.cells[to]
		switch {
		case h.attached(name) || c == nil || c.died:
		case !h.reporting(to, now):
			h.claim(c.machines, name)
		case h.absence(name, now) < missingAfter:
			continue
		}
		discard(&h.bound, name)
	}
}

// judge decides what to believe of silent dispatchers. Workers leave one that is dead or frozen within a second, and
// show up elsewhere. If most have not, it is only cut off from the controllers, and its claims stand.
func (h *health) judge(roster *config.Roster, now time.Duration) {
	h.follow(now)
	h.blind = false
	for _, c := range h.cells {
		if now-c.heard < quietAfter || len(c.machines) == 0 {
			continue
		}
		moved := 0
		for name := range c.machines {
			if h.claims[name] > 1 {
				moved++
			}
		}
		if c.died || 2*moved >= len(c.machines) {
			h.disclaimAll(c.machines, now)
		} else {
			h.blind = true
		}
	}
	h.complete = h.complete ||
		!slices.ContainsFunc(roster.Dispatchers, func(d config.Dispatcher) bool { return h.cells[d.Name] == nil })
	if len(h.inherited) == 0 {
		return
	}
	underHalfACell := 2*len(h.inherited)*len(roster.Dispatchers) < h.pool
	if h.complete || (underHalfACell && h.informed(now)) {
		// They have been absent for a while already.
		h.disclaimAll(h.inherited, now-missingAfter/2)
	} else {
		h.blind = true
	}
}

func (h *health) reporting(dispatcher string, now time.Duration) bool {
	c := h.cells[dispatcher]
	return c != nil && now-c.heard < quietAfter
}

// attached reports whether a dispatcher sends the machine calls.
func (h *health) attached(name string) bool { return h.claims[name] > 0 }

// absence is how long a machine that used to serve has been at no dispatcher.
func (h *health) absence(name string, now time.Duration) time.Duration {
	if since, ok := h.lost[name]; ok {
		return now - since
	}
	return 0
}

// forget drops what is known of a machine that the configuration doesn't list, once it can't be merely moving.
func (h *health) forget(name string, now time.Duration) {
	if h.absence(name, now) >= missingAfter {
		discard(&h.lost, name)
		delete(h.own, name)
		discard(&h.bound, name)
	}
}

// informed reports whether the dispatchers have had time to find this leader. Before that it would put machines that
// its predecessor had found missing back in the rating, and leave out the operator's own.
func (h *health) informed(now time.Duration) bool { return h.complete || now-h.began >= 2*quietAfter }
