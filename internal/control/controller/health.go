package controller

import (
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

const (
	// silentAfter is when a dispatcher that sends no summary counts as silent: eight summaries.
	silentAfter = 2 * time.Second
	// lostAfter is how long a dispatcher may be silent, while others are heard, before the machines that it last
	// reported stop counting. One that has only lost its way to the leader reports through a peer within 2 s.
	lostAfter = 3 * time.Second
	// missingAfter is how long a machine may be at no dispatcher and still count. A move between two takes less.
	missingAfter = 2 * time.Second
	// A machine that has been at none for quietAfter, which spans two summaries, takes no other's place meanwhile.
	quietAfter = 300 * time.Millisecond
	// Nor do the machines of a dispatcher that has been silent for overdueAfter.
	overdueAfter = 2 * quietAfter
	// backAfter is how long a machine that was silent, and out of the rating, must serve before it counts again. It spans
	// one summary, which shows whether its first batches went as badly as its last.
	backAfter = 300 * time.Millisecond
)

// health knows which machines are serving, from what dispatchers report. A machine is attached to a dispatcher from when
// that one reports it as serving, until it reports otherwise or is lost.
//
// Each dispatcher's attachments are kept apart. Reports from two of them can arrive in any order, so with a single owner
// for each machine, a late "gone" from the old one would cancel the "serving" from the new.
//
// Silence counts against a dispatcher or a machine only while some dispatcher is heard. When none is, the fault is
// likelier to be the leader's own, and what it last knew stands.
type health struct {
	cells map[string]*cell
	// inherited holds the machines that were up under the previous leader, and that no dispatcher has reported since.
	inherited map[string]struct{}
	began     time.Duration
	// Some dispatcher has been heard, with no gap of silentAfter, from hearing until heard. hearing is Never at first.
	hearing, heard time.Duration
	complete       bool // every dispatcher in the membership has reported

	attachments map[string]int           // how many cells each machine is attached to, inherited included
	lost        map[string]time.Duration // when a machine's last attachment ended
	// missedBefore is how long each inherited machine was missing before this term. See waits.go.
	missedBefore map[string]time.Duration
	relapses     map[string]relapse
	own          map[string]config.Machine // the operator's machines
	notices      map[string]time.Duration  // when each machine that has told its dispatcher of a reclaim stops serving
	ailing       map[string]config.Machine // those that were last reported as slow, degraded or an outlier
	declared     map[string]wire.Model     // what each machine runs
	saved        *Config
	// sawReal says that a machine with a real model has been reported, in any state.
	sawReal bool
	// blind says that the summaries may not cover the whole load, because a dispatcher with machines is silent.
	blind bool
}

type cell struct {
	machines map[string]struct{}
	drained  map[string]struct{}       // the operator's machines that it holds, and sends no batches
	ailing   map[string]config.Machine // as in health, by its reports alone
	heard    time.Duration
	died     bool // its connection closed while it was reporting, which a partition or a freeze doesn't do
}

// relapse damps a machine that flaps between silent and serving. Each second that it serves cancels a second of its last
// absence, and whatever is left is added to its next absence. So one that is silent most of the time stays out of the
// rating.
type relapse struct {
	silent bool
	since  time.Duration // when this silence began
	// Unless it is silent: when it counts again, and when its absence is worked off.
	trusted, workedOff time.Duration
}

func newHealth(c *Config, now time.Duration) *health {
	h := &health{
		cells: map[string]*cell{}, inherited: map[string]struct{}{}, began: now, hearing: node.Never, heard: now,
		attachments: map[string]int{}, lost: map[string]time.Duration{}, relapses: map[string]relapse{},
		own: map[string]config.Machine{}, notices: map[string]time.Duration{}, ailing: map[string]config.Machine{},
		declared: map[string]wire.Model{}, missedBefore: map[string]time.Duration{}, saved: c,
	}
	for name, m := range c.machines {
		if !m.coming() {
			h.attach(h.inherited, name)
		}
	}
	return h
}

func (h *health) attach(set map[string]struct{}, name string) {
	if _, ok := set[name]; !ok {
		set[name] = struct{}{}
		h.attachments[name]++
		discard(&h.lost, name)
	}
}

// detach ends an attachment, as of a time that may be past.
func (h *health) detach(set map[string]struct{}, name string, at time.Duration) {
	if _, ok := set[name]; !ok {
		return
	}
	delete(set, name)
	h.attachments[name]--
	if h.attachments[name] == 0 {
		delete(h.attachments, name)
		h.lost[name] = at
	}
}

func (h *health) detachAll(set map[string]struct{}, at time.Duration) {
	for name := range set {
		h.detach(set, name, at)
	}
}

// hear takes one summary.
func (h *health) hear(dispatcher string, s *config.Summary, now time.Duration) {
	c := h.cells[dispatcher]
	if c == nil {
		c = &cell{machines: map[string]struct{}{}, drained: map[string]struct{}{}, ailing: map[string]config.Machine{}}
		h.cells[dispatcher] = c
	}
	if h.hearing == node.Never || now-h.heard >= silentAfter {
		h.hearing = now
	}
	h.heard, c.heard, c.died = now, now, false
	unlisted := map[string]struct{}{}
	if s.Full {
		unlisted = maps.Clone(c.machines)
		clear(c.drained)
		clear(c.ailing)
	}
	for _, m := range s.Machines {
		delete(unlisted, m.Name)
		h.hearOf(c, m, now)
	}
	for name := range unlisted {
		h.detach(c.machines, name, now)
	}
}

func (h *health) hearOf(c *cell, m config.Machine, now time.Duration) {
	if rented, ok := h.saved.machines[m.Name]; ok && !rented.Own && m.Type != rented.Type && tagOf(m.Type) != tagOf(rented.Type) {
		return // it runs another version than it was rented for, so it never counts as up
	}
	delete(c.drained, m.Name)
	if m.Own && m.State == config.Drained {
		c.drained[m.Name] = struct{}{}
	}
	if m.State != config.Gone { // which need not say, and may come after another dispatcher's report
		h.declared[m.Name] = m.Model
	}
	h.sawReal = h.sawReal || m.Model.Real
	if m.Notice > 0 {
		h.notices[m.Name] = now + m.Notice
	}
	switch r, relapsed := h.relapses[m.Name]; m.State {
	case config.Serving:
		delete(h.missedBefore, m.Name)
		noteAilment(&c.ailing, m.Name, m)
		noteAilment(&h.ailing, m.Name, m)
		if r.silent {
			r = relapse{trusted: now, workedOff: now + min(h.absence(m.Name, now), deadAfter)}
			if !h.present(m.Name, now) {
				r.trusted += backAfter
			}
			h.relapses[m.Name] = r
		}
		h.attach(c.machines, m.Name)
		if m.Own {
			h.own[m.Name] = m
		}
		h.detach(h.inherited, m.Name, now)
	case config.Silent:
		since := now
		if relapsed && !r.silent {
			since -= max(0, r.workedOff-now)
		}
		if _, held := c.machines[m.Name]; held {
			h.relapses[m.Name] = relapse{silent: true, since: now}
		}
		h.detach(c.machines, m.Name, since)
	case config.Drained:
		h.detach(c.machines, m.Name, now)
		h.detach(h.inherited, m.Name, now)
	case config.Gone:
		h.detach(c.machines, m.Name, now)
	}
	if m.State != config.Serving {
		discard(&c.ailing, m.Name)
		h.believeHolder(m.Name)
	}
}

func noteAilment(ailing *map[string]config.Machine, name string, report config.Machine) {
	if report.Slow || report.Degraded || report.Outlier {
		(*ailing)[name] = report
	} else {
		discard(ailing, name)
	}
}

// believeHolder goes back to what the dispatcher that still has a machine said of it. Dispatchers report only changes, so
// the old one's last word, if it came late, would otherwise stand for good.
func (h *health) believeHolder(name string) {
	if h.attachments[name] == 0 {
		return
	}
	for _, dispatcher := range sortedKeys(h.cells) {
		c := h.cells[dispatcher]
		if _, holds := c.machines[name]; holds {
			noteAilment(&h.ailing, name, c.ailing[name])
		}
	}
}

// hungUp notes that a dispatcher's end of its link has closed.
func (h *health) hungUp(dispatcher string, now time.Duration) {
	if h.reporting(dispatcher, now) {
		h.cells[dispatcher].died = true
	}
}

// watched returns how much of the time since then the leader has been hearing dispatchers without a break. Timeouts use it
// in place of the clock, so that they don't run while the leader itself may be cut off.
func (h *health) watched(since time.Duration) time.Duration {
	if h.hearing == node.Never {
		return 0
	}
	return max(0, h.heard-max(since, h.hearing))
}

// judge detaches the machines of the dispatchers that are lost. Those that are alive show up elsewhere.
func (h *health) judge(membership *config.Membership, now time.Duration) {
	h.blind = false
	for _, c := range h.cells {
		switch {
		case now-c.heard < silentAfter || len(c.machines) == 0:
		case h.watched(c.heard) >= lostAfter:
			h.detachAll(c.machines, c.heard)
		case c.died:
			h.detachAll(c.machines, now)
		default:
			h.blind = true
		}
	}
	h.complete = h.complete ||
		!slices.ContainsFunc(membership.Dispatchers, func(d config.Dispatcher) bool { return h.cells[d.Name] == nil })
	if watched := h.watched(h.began); watched >= lostAfter || (h.complete && watched >= missingAfter) {
		h.detachAll(h.inherited, h.hearing)
	}
	h.blind = h.blind || (len(h.inherited) > 0 && !h.complete)
	maps.DeleteFunc(h.relapses, func(_ string, r relapse) bool { return !r.silent && r.workedOff <= now })
}

// overdue reports whether a dispatcher's summaries have stopped so lately that its machines still count.
func (h *health) overdue(now time.Duration) bool {
	for _, c := range h.cells {
		if silence := now - c.heard; len(c.machines) > 0 && silence > overdueAfter && silence < lostAfter {
			return true
		}
	}
	return false
}

func (h *health) heardWithin(dispatcher string, span, now time.Duration) bool {
	c := h.cells[dispatcher]
	return c != nil && now-c.heard < span
}

func (h *health) reporting(dispatcher string, now time.Duration) bool {
	return h.heardWithin(dispatcher, silentAfter, now)
}

// attached reports whether a dispatcher sends the machine batches.
func (h *health) attached(name string) bool { return h.attachments[name] > 0 }

// holdsDrained reports whether a drained machine of the operator's is still at a dispatcher.
func (h *health) holdsDrained(name string, now time.Duration) bool {
	for _, c := range h.cells {
		if _, held := c.drained[name]; held && now-c.heard < silentAfter {
			return true
		}
	}
	return false
}

// absence is how long a machine that used to serve has been at no dispatcher.
func (h *health) absence(name string, now time.Duration) time.Duration {
	if since, ok := h.lost[name]; ok {
		return now - since
	}
	return 0
}

// unseen returns for how long the leaders have watched a machine answer no dispatcher at all.
func (h *health) unseen(name string) time.Duration {
	since, lost := h.lost[name]
	if !lost {
		return 0
	}
	return h.watched(max(since, h.relapses[name].since)) + h.missedBefore[name]
}

// present reports whether a machine that has served may be counted on.
func (h *health) present(name string, now time.Duration) bool {
	r, relapsed := h.relapses[name]
	return h.absence(name, now) < missingAfter && (!relapsed || r.silent || now >= r.trusted)
}

// forget drops what is known of a machine that the configuration doesn't list, once it can't be merely moving.
func (h *health) forget(name string, now time.Duration) {
	discard(&h.notices, name)
	if h.absence(name, now) >= missingAfter {
		discard(&h.lost, name)
		delete(h.own, name)
		delete(h.missedBefore, name)
		delete(h.declared, name)
		discard(&h.ailing, name)
		delete(h.relapses, name)
	}
}

// informed reports whether the dispatchers have had time to find this leader. Before that it would leave the operator's
// own machines out of the rating.
func (h *health) informed(now time.Duration) bool { return h.complete || now-h.began >= 2*silentAfter }
