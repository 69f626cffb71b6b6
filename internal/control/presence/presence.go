package presence

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
	"larkspur/internal/control/store"
)

const (
	// SilentAfter is when a dispatcher that sends no summary counts as silent: eight summaries.
	SilentAfter = 2 * time.Second
	// lostAfter is how long a dispatcher may be silent, while others are heard, before the machines that it last
	// reported stop counting. One that has only lost its way to the leader reports through a peer within 2 s.
	lostAfter = 3 * time.Second
	// MissingAfter is how long a machine may be at no dispatcher and still count. A move between two takes less.
	MissingAfter = 2 * time.Second
	// A machine that has been at none for QuietAfter, which spans two summaries, takes no other's place meanwhile.
	QuietAfter = 300 * time.Millisecond
	// Nor do the machines of a dispatcher that has been silent for overdueAfter.
	overdueAfter = 2 * QuietAfter
	// backAfter is how long a machine that was silent, and out of the rating, must serve before it counts again. It spans
	// one summary, which shows whether its first batches went as badly as its last.
	backAfter = 300 * time.Millisecond
)

// Tracker knows which machines are serving, from what dispatchers report. A machine is attached to a dispatcher from when
// that one reports it as serving, until it reports otherwise or is lost.
//
// Each dispatcher's attachments are kept apart. Reports from two of them can arrive in any order, so with a single owner
// for each machine, a late "gone" from the old one would cancel the "serving" from the new.
//
// Silence counts against a dispatcher or a machine only while some dispatcher is heard. When none is, the fault is
// likelier to be the leader's own, and what it last knew stands.
type Tracker struct {
	// cells has what each dispatcher has reported, by its name.
	cells map[string]*cell
	// inherited holds the machines that were up under the previous leader, and that no dispatcher has reported since.
	inherited map[string]struct{}
	began     time.Duration
	// Some dispatcher has been heard, with no gap of SilentAfter, from hearing until heard. hearing is Never at first.
	hearing, heard time.Duration
	complete       bool // every dispatcher in the membership has reported

	attachments map[string]int           // how many cells each machine is attached to, inherited included
	lost        map[string]time.Duration // when a machine's last attachment ended
	// missedBefore is how long each inherited machine was missing before this term. See ResumeMissing.
	missedBefore map[string]time.Duration
	relapses     map[string]relapse
	own          map[string]config.Machine // the operator's machines
	unsaved      map[string]string         // see Unsaved
	notices      map[string]time.Duration  // when each machine that has told its dispatcher of a reclaim stops serving
	ailing       map[string]config.Machine // those that were last reported as slow, degraded or an outlier
	declared     map[string]wire.Model     // what each machine runs
	unlisted     []catalog.ModelID         // see TakeUnlisted
	described    string                    // see Described
	saved        *store.Config
	// sawReal says that a machine with a real model has been reported, in any state.
	sawReal   bool
	firstReal time.Duration
	// blind says that the summaries may not cover the whole load, because a dispatcher with machines is silent.
	blind bool
}

// cell is what one dispatcher has reported.
type cell struct {
	// machines are those that are attached to it.
	machines map[string]struct{}
	drained  map[string]struct{}       // the operator's machines that it holds, and sends no batches
	ailing   map[string]config.Machine // as in Tracker, by its reports alone
	// heard is when its latest summary came.
	heard time.Duration
	died  bool // its connection closed while it was reporting, which a partition or a freeze doesn't do
	// settles is when the machines that it lost by dying count as quiet. Their absence runs from its return.
	settles time.Duration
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

// New returns the tracker of a leader whose term begins now. Every machine that has come up counts as attached until
// the dispatchers have had time to report. Otherwise each change of leader would rate the pool at 0.
func New(c *store.Config, now time.Duration) *Tracker {
	t := &Tracker{
		cells: map[string]*cell{}, inherited: map[string]struct{}{}, began: now, hearing: node.Never, heard: now,
		attachments: map[string]int{}, lost: map[string]time.Duration{}, relapses: map[string]relapse{},
		own: map[string]config.Machine{}, notices: map[string]time.Duration{}, ailing: map[string]config.Machine{},
		declared: map[string]wire.Model{}, missedBefore: map[string]time.Duration{}, saved: c,
		unsaved: map[string]string{},
	}
	for name, m := range c.Machines() {
		if !m.Coming() {
			t.attach(t.inherited, name)
		}
	}
	return t
}

// attach adds a machine to a cell's set, or to the inherited one.
func (t *Tracker) attach(set map[string]struct{}, name string) {
	if _, ok := set[name]; !ok {
		set[name] = struct{}{}
		t.attachments[name]++
		sets.Discard(&t.lost, name)
	}
}

// detach ends an attachment, as of a time that may be past.
func (t *Tracker) detach(set map[string]struct{}, name string, at time.Duration) {
	if _, ok := set[name]; !ok {
		return
	}
	delete(set, name)
	t.attachments[name]--
	if t.attachments[name] == 0 {
		delete(t.attachments, name)
		t.lost[name] = at
	}
}

func (t *Tracker) detachAll(set map[string]struct{}, at time.Duration) {
	for name := range set {
		t.detach(set, name, at)
	}
}

// Hear takes one summary.
// Most summaries list only the machines that have changed. A full one lists them all, so any that it leaves out have
// gone.
func (t *Tracker) Hear(dispatcher string, s *config.Summary, now time.Duration) {
	c := t.cells[dispatcher]
	if c == nil {
		c = &cell{machines: map[string]struct{}{}, drained: map[string]struct{}{}, ailing: map[string]config.Machine{}}
		t.cells[dispatcher] = c
	}
	if t.hearing == node.Never || now-t.heard >= SilentAfter {
		t.hearing = now
	}
	if c.died {
		c.settles = now + QuietAfter
	}
	t.heard, c.heard, c.died = now, now, false
	t.unlisted = append(t.unlisted, s.Unlisted[:min(len(s.Unlisted), config.MaxUnlisted-len(t.unlisted))]...)
	t.described = cmp.Or(s.Described, t.described)
	unlisted := map[string]struct{}{}
	if s.Full {
		unlisted = maps.Clone(c.machines)
		clear(c.drained)
		clear(c.ailing)
	}
	for _, m := range s.Machines {
		delete(unlisted, m.Name)
		t.hearOf(c, m, now)
	}
	for name := range unlisted {
		t.detach(c.machines, name, now)
	}
}

// hearOf takes what one dispatcher says of one machine.
func (t *Tracker) hearOf(c *cell, m config.Machine, now time.Duration) {
	saved, known := t.saved.Lookup(m.Name)
	rented := known && !saved.Own
	inAnotherPool := m.Type != saved.Type && catalog.TagOf(m.Type) != catalog.TagOf(saved.Type)
	if rented && inAnotherPool && !m.Shared {
		if catalog.TagOf(saved.Type) == "" {
			t.described = m.Model.Version
		}
		return // it runs another version than it was rented for, so it never counts as up
	}
	delete(c.drained, m.Name)
	if m.Own && m.State == config.Drained {
		c.drained[m.Name] = struct{}{}
	}
	if m.State != config.Gone { // which need not say, and may come after another dispatcher's report
		t.declared[m.Name] = m.Model
	}
	if m.Model.Real && !t.sawReal {
		t.sawReal, t.firstReal = true, now
	}
	if m.Notice > 0 {
		t.notices[m.Name] = now + m.Notice
	}
	switch r, relapsed := t.relapses[m.Name]; m.State {
	case config.Serving:
		delete(t.missedBefore, m.Name)
		noteAilment(&c.ailing, m.Name, m)
		noteAilment(&t.ailing, m.Name, m)
		if r.silent {
			r = relapse{trusted: now, workedOff: now + min(t.Absence(m.Name, now), DeadAfter)}
			if !t.Present(m.Name, now) {
				r.trusted += backAfter
			}
			t.relapses[m.Name] = r
		}
		t.attach(c.machines, m.Name)
		if m.Own {
			t.own[m.Name] = m
		} else if !known && t.saved.Rebuilding {
			t.unsaved[m.Name] = m.Type
		}
		t.detach(t.inherited, m.Name, now)
	case config.Silent:
		since := now
		if relapsed && !r.silent {
			since -= max(0, r.workedOff-now)
		}
		if _, held := c.machines[m.Name]; held {
			t.relapses[m.Name] = relapse{silent: true, since: now}
		}
		t.detach(c.machines, m.Name, since)
	case config.Drained:
		t.detach(c.machines, m.Name, now)
		t.detach(t.inherited, m.Name, now)
	case config.Gone:
		t.detach(c.machines, m.Name, now)
	}
	if m.State != config.Serving {
		sets.Discard(&c.ailing, m.Name)
		t.believeHolder(m.Name)
	}
}

// noteAilment keeps a report under a machine's name if it shows an ailment, and otherwise drops the one before.
func noteAilment(ailing *map[string]config.Machine, name string, report config.Machine) {
	if report.Slow || report.Degraded || report.Outlier {
		(*ailing)[name] = report
	} else {
		sets.Discard(ailing, name)
	}
}

// believeHolder goes back to what the dispatcher that still has a machine said of it. Dispatchers report only changes, so
// the old one's last word, if it came late, would otherwise stand for good.
func (t *Tracker) believeHolder(name string) {
	if t.attachments[name] == 0 {
		return
	}
	for _, dispatcher := range sets.Sorted(t.cells) {
		c := t.cells[dispatcher]
		if _, holds := c.machines[name]; holds {
			noteAilment(&t.ailing, name, c.ailing[name])
		}
	}
}

// HungUp notes that a dispatcher's end of its link has closed.
func (t *Tracker) HungUp(dispatcher string, now time.Duration) {
	if t.Reporting(dispatcher, now) {
		t.cells[dispatcher].died = true
	}
}

// Watched returns how much of the time since then the leader has been hearing dispatchers without a break. Timeouts use it
// in place of the clock, so that they don't run while the leader itself may be cut off.
func (t *Tracker) Watched(since time.Duration) time.Duration {
	if t.hearing == node.Never {
		return 0
	}
	return max(0, t.heard-max(since, t.hearing))
}

// Judge detaches the machines of the dispatchers that are lost. Those that are alive show up elsewhere.
func (t *Tracker) Judge(membership *config.Membership, now time.Duration) {
	t.blind = false
	for _, c := range t.cells {
		switch {
		case now-c.heard < SilentAfter || len(c.machines) == 0:
		case t.Watched(c.heard) >= lostAfter:
			t.detachAll(c.machines, c.heard)
		case c.died:
			t.detachAll(c.machines, now)
		default:
			t.blind = true
		}
	}
	t.complete = t.complete ||
		!slices.ContainsFunc(membership.Dispatchers, func(d config.Dispatcher) bool { return t.cells[d.Name] == nil })
	if watched := t.Watched(t.began); watched >= lostAfter || (t.complete && watched >= MissingAfter) {
		t.detachAll(t.inherited, t.hearing)
	}
	t.blind = t.blind || (len(t.inherited) > 0 && !t.complete)
	maps.DeleteFunc(t.relapses, func(_ string, r relapse) bool { return !r.silent && r.workedOff <= now })
}

// Overdue reports whether a dispatcher's summaries have stopped so lately that its machines still count.
func (t *Tracker) Overdue(now time.Duration) bool {
	for _, c := range t.cells {
		unheard := len(c.machines) > 0 && (c.died || now-c.heard > overdueAfter)
		if unheard || (c.settles != 0 && now <= c.settles) {
			return true
		}
	}
	return false
}

// HeardWithin reports whether a dispatcher's latest summary is younger than span.
func (t *Tracker) HeardWithin(dispatcher string, span, now time.Duration) bool {
	c := t.cells[dispatcher]
	return c != nil && now-c.heard < span
}

// Reporting reports whether a dispatcher isn't silent.
func (t *Tracker) Reporting(dispatcher string, now time.Duration) bool {
	return t.HeardWithin(dispatcher, SilentAfter, now)
}

// Attached reports whether a dispatcher sends the machine batches.
func (t *Tracker) Attached(name string) bool { return t.attachments[name] > 0 }

// HoldsDrained reports whether a drained machine of the operator's is still at a dispatcher.
func (t *Tracker) HoldsDrained(name string, now time.Duration) bool {
	for _, c := range t.cells {
		if _, held := c.drained[name]; held && now-c.heard < SilentAfter {
			return true
		}
	}
	return false
}

// Absence is how long a machine that used to serve has been at no dispatcher.
func (t *Tracker) Absence(name string, now time.Duration) time.Duration {
	if since, ok := t.lost[name]; ok {
		return now - since
	}
	return 0
}

// Unseen returns for how long the leaders have watched a machine answer no dispatcher at all.
func (t *Tracker) Unseen(name string) time.Duration {
	since, lost := t.lost[name]
	if !lost {
		return 0
	}
	return t.Watched(max(since, t.relapses[name].since)) + t.missedBefore[name]
}

// Present reports whether a machine that has served may be counted on.
func (t *Tracker) Present(name string, now time.Duration) bool {
	r, relapsed := t.relapses[name]
	onProbation := relapsed && !r.silent && now < r.trusted
	return t.Absence(name, now) < MissingAfter && !onProbation
}

// Forget drops what is known of a machine that the configuration doesn't list, once it can't be merely moving.
func (t *Tracker) Forget(name string, now time.Duration) {
	sets.Discard(&t.notices, name)
	if t.Absence(name, now) >= MissingAfter {
		sets.Discard(&t.lost, name)
		delete(t.own, name)
		delete(t.unsaved, name)
		delete(t.missedBefore, name)
		delete(t.declared, name)
		sets.Discard(&t.ailing, name)
		delete(t.relapses, name)
	}
}

// Informed reports whether the dispatchers have had time to find this leader. Before that it would leave the operator's
// own machines out of the rating.
func (t *Tracker) Informed(now time.Duration) bool { return t.complete || now-t.began >= 2*SilentAfter }

// ServingVersions returns what the real machines at the dispatchers run, or else the simulated ones.
func (t *Tracker) ServingVersions(realModel bool) map[catalog.ModelID]bool {
	found := map[catalog.ModelID]bool{}
	for name, m := range t.declared {
		if t.Attached(name) && m.Real == realModel {
			found[catalog.ModelID{Model: m.Name, Version: m.Version}] = true
		}
	}
	return found
}

// AnyMachineRuns reports whether a machine that is present has declared a model.
func (t *Tracker) AnyMachineRuns(model string, now time.Duration) bool {
	for name, m := range t.declared {
		if m.Name == model && t.Present(name, now) {
			return true
		}
	}
	return false
}

// StillReports reports whether a dispatcher counts as working. A leader that is too new to know takes it to be.
func (t *Tracker) StillReports(dispatcher string, now time.Duration) bool {
	c := t.cells[dispatcher]
	return !t.Informed(now) || c != nil && t.heard-c.heard < lostAfter
}

// LastHeardFrom returns when a dispatcher's latest summary came, or when the term began if none has.
func (t *Tracker) LastHeardFrom(dispatcher string) time.Duration {
	if c := t.cells[dispatcher]; c != nil {
		return c.heard
	}
	return t.began
}

// ForgetDispatcher drops one that has left the membership. It must be long lost, so that Judge has detached its machines.
func (t *Tracker) ForgetDispatcher(name string) { delete(t.cells, name) }

// Missing returns how long each rented machine has been missed, for the next leader's ResumeMissing.
func (t *Tracker) Missing() map[string]time.Duration {
	missing := maps.Clone(t.missedBefore)
	maps.DeleteFunc(missing, func(name string, _ time.Duration) bool { _, unreported := t.inherited[name]; return !unreported })
	for name := range t.lost {
		if stage := t.saved.Machine(name).Stage; (stage == store.Serving || stage == store.Warned) && t.Unseen(name) >= MissingAfter {
			missing[name] = t.Unseen(name)
		}
	}
	return missing
}

// ResumeMissing takes over what the previous leader's Missing returned some time ago. That time counts only once this leader
// misses the machine too.
func (t *Tracker) ResumeMissing(missing map[string]time.Duration, ago time.Duration) {
	for name, lasted := range missing {
		if _, unreported := t.inherited[name]; unreported {
			t.missedBefore[name] = lasted + ago
		}
	}
}

// DeadAfter is how long a machine is at no dispatcher before it is given up. A shorter freeze costs less than a boot.
const DeadAfter = 8 * time.Second

// Described returns what a machine of the first version was last seen to run in its place. See config.Summary.Described.
func (t *Tracker) Described() string { return t.described }

// TakeUnlisted returns the versions whose workers the dispatchers have turned away since the last call.
func (t *Tracker) TakeUnlisted() (ids []catalog.ModelID) {
	ids, t.unlisted = t.unlisted, nil
	return ids
}

// Expect has a machine count as missing until a dispatcher reports it.
func (t *Tracker) Expect(name string, now time.Duration) {
	if _, lost := t.lost[name]; !lost && !t.Attached(name) {
		t.lost[name] = now - MissingAfter
	}
}
