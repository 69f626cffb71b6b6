package presence

import (
	"iter"
	"maps"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/wire"
)

// The methods here only read. Their iterators yield machines' names, in no order.

// Began returns when the leader's term began.
func (t *Tracker) Began() time.Duration { return t.began }

// Heard returns when the latest summary came from any dispatcher, or when the term began if none has.
func (t *Tracker) Heard() time.Duration { return t.heard }

// Blind reports whether the summaries may lack part of the load, as of the latest Judge.
func (t *Tracker) Blind() bool { return t.blind }

// SawReal reports whether any machine has declared a real model in this term.
func (t *Tracker) SawReal() bool { return t.sawReal }

// FirstReal returns when the first did.
func (t *Tracker) FirstReal() time.Duration { return t.firstReal }

// AllAttached yields the machines that are Attached.
func (t *Tracker) AllAttached() iter.Seq[string] { return maps.Keys(t.attachments) }

// Lost yields the machines that were attached, and are at no dispatcher now.
func (t *Tracker) Lost() iter.Seq[string] { return maps.Keys(t.lost) }

// Relapsed yields the machines that have fallen silent, and haven't served since for as long as they were away.
func (t *Tracker) Relapsed() iter.Seq[string] { return maps.Keys(t.relapses) }

// Unreported returns, in order, the machines that count as attached only on the previous leader's word.
func (t *Tracker) Unreported() []string { return sets.Sorted(t.inherited) }

// AllReported reports whether there are none of those.
func (t *Tracker) AllReported() bool { return len(t.inherited) == 0 }

// Ailing yields the machines that were last reported as slow, degraded or an outlier.
func (t *Tracker) Ailing() iter.Seq[string] { return maps.Keys(t.ailing) }

// IsAiling reports whether a machine is one of those.
func (t *Tracker) IsAiling(name string) bool {
	_, ailing := t.ailing[name]
	return ailing
}

// Ailment returns the latest report of an ailing machine. For any other it returns the zero value.
func (t *Tracker) Ailment(name string) config.Machine { return t.ailing[name] }

// Warned yields the machines that have told their dispatchers of a reclaim.
func (t *Tracker) Warned() iter.Seq[string] { return maps.Keys(t.notices) }

// NoticeEnds returns when such a machine stops serving.
func (t *Tracker) NoticeEnds(name string) (at time.Duration, warned bool) {
	at, warned = t.notices[name]
	return at, warned
}

// Own yields the operator's machines that have served, each with its latest report as serving.
func (t *Tracker) Own() iter.Seq2[string, config.Machine] { return maps.All(t.own) }

// OwnCount returns how many Own yields.
func (t *Tracker) OwnCount() int { return len(t.own) }

// OwnMachine returns one of them by name.
func (t *Tracker) OwnMachine(name string) (config.Machine, bool) {
	m, known := t.own[name]
	return m, known
}

// Unsaved yields, with their types, the rented machines that served after a restore before any version listed them.
func (t *Tracker) Unsaved() iter.Seq2[string, string] { return maps.All(t.unsaved) }

// Declared yields each machine that has been reported and not forgotten, with the model that it runs.
func (t *Tracker) Declared() iter.Seq2[string, wire.Model] { return maps.All(t.declared) }

// Runs returns the version that one of those has declared.
func (t *Tracker) Runs(name string) catalog.ModelID {
	return catalog.ModelID{Model: t.declared[name].Name, Version: t.declared[name].Version}
}

// Knows reports whether a machine is one of those.
func (t *Tracker) Knows(name string) bool {
	_, known := t.declared[name]
	return known
}
