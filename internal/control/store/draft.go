package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/manifest"
)

// Draft is the next version while the leader works on it. It reads as the saved version with the changes so far.
type Draft struct {
	// Base is the saved version. A draft must never change it, since a draft may be thrown away.
	Base *Config
	// Change has what the draft has set so far, but for its machines and its reason, which Finish adds.
	Change Change
	// moved holds the machines that changed. One that was removed has no stage.
	moved map[string]Machine
	// Notes become the version's reason. A draft with no note and no move counts as empty and isn't saved, whatever else is
	// in its Change. So a change that should make a version needs a note, and one that can wait for the next does without.
	Notes []string
	// causes counts the moves, by cause and type.
	causes map[[2]string]int
	// Ordered counts the new machines. It numbers their names.
	Ordered int
	// Stuck is the price of the evicted machines that are taken never to end.
	Stuck catalog.Money
	// dearer is what the moves add to the pool's price.
	dearer catalog.Money
	// byTag names each pool's machines. It is nil until FindIn first needs it.
	byTag map[string][]string
	// requeued names the machines whose request the draft settles without them. They are queued from the next version on.
	requeued map[string]bool
	// These two are nil until an edit first needs them. An apply may make a thousand such edits.
	takenSlots map[int]bool
	InUse      map[string]map[string]bool // the types that have machines, by tag
	// Report is set if the draft applies a file.
	Report *manifest.Report
}

// NewDraft returns an empty draft of the version after base.
func NewDraft(base *Config) *Draft {
	return &Draft{Base: base, requeued: map[string]bool{}, Change: Change{Base: base.Version.Number, Parent: base.Version.Hash}}
}

// Note adds a clause to the version's reason.
func (d *Draft) Note(format string, args ...any) {
	d.Notes = append(d.Notes, fmt.Sprintf(format, args...))
}

// NoteFor is note for a model, and for a version unless that is nil. An open model is the only one, so it isn't named.
func (d *Draft) NoteFor(m *Model, v *ModelVersion, note string) {
	switch {
	case m.Open(), m.Traffic == nil && d.Settings().SharesMachines:
		d.Note("%s", note)
	case v == nil:
		d.Note("%s: %s", m.Name, note)
	default:
		d.Note("%s: %s", m.ID(v), note)
	}
}

// Empty reports whether the draft isn't worth a version. See Notes.
func (d *Draft) Empty() bool { return len(d.Notes) == 0 && len(d.moved) == 0 }

// Settings returns the draft's settings, to read. They may be the saved ones, so change them only through EditSettings.
func (d *Draft) Settings() *Settings { return cmp.Or(d.Change.Settings, &d.Base.Settings) }

// Membership is likewise for reading, and EditMembership for changing.
func (d *Draft) Membership() *config.Membership {
	return cmp.Or(d.Change.Membership, &d.Base.Membership)
}

// EditSettings returns settings that are the draft's own. The copy is shallow, so the caller must clone a slice or a
// map before it changes one. Otherwise the change would reach the saved version, on the leader alone.
func (d *Draft) EditSettings() *Settings {
	if d.Change.Settings == nil {
		d.Change.Settings = new(d.Base.Settings)
	}
	return d.Change.Settings
}

// EditMembership returns a membership that is the draft's own. Its Version is 0 until Apply numbers it.
func (d *Draft) EditMembership() *config.Membership {
	if d.Change.Membership == nil {
		d.Change.Membership = new(d.Base.Membership)
		d.Change.Membership.Version, d.Change.Membership.Dispatchers = 0, slices.Clone(d.Base.Membership.Dispatchers)
		d.Change.Membership.Layouts = maps.Clone(d.Base.Membership.Layouts)
		d.Change.Retired = slices.Clone(d.Base.Retired)
	}
	return d.Change.Membership
}

// Machine returns a machine as the draft has it, and false if the draft lacks it.
func (d *Draft) Machine(name string) (Machine, bool) {
	m, ok := d.moved[name]
	if !ok {
		m = d.Base.machines[name]
	}
	return m, m.Stage != ""
}

// Move puts a machine in a stage. The cause completes "12 small …" in the version's reason.
func (d *Draft) Move(m Machine, to Stage, cause string) {
	if d.moved == nil {
		d.moved, d.causes = map[string]Machine{}, map[[2]string]int{}
	}
	queued := d.Base.Queued(m) || d.requeued[m.Name]
	if queued && (to == Draining || to == Evicted) {
		to = "" // the cloud will never launch it, so there is nothing to wait for
	}
	old, moved := d.moved[m.Name]
	if !moved {
		old = d.Base.machines[m.Name]
	}
	if isNew := !moved && old.Stage == ""; isNew && d.byTag != nil {
		d.byTag[catalog.TagOf(m.Type)] = append(d.byTag[catalog.TagOf(m.Type)], m.Name)
	}
	m.Stage = to
	d.dearer += m.Price*catalog.Money(sets.OneIf(m.InPool())) - old.Price*catalog.Money(sets.OneIf(old.InPool()))
	d.moved[m.Name] = m
	d.causes[[2]string{cause, m.Type}]++
}

// Remove takes a machine out of the version. The cause is as for Move.
func (d *Draft) Remove(m Machine, cause string) { d.Move(m, "", cause) }

// Find returns the machines that match, in order of name. It reads the whole pool, so routine rounds don't call it.
func (d *Draft) Find(match func(Machine) bool) []Machine {
	var found []Machine
	for name, m := range d.Base.machines {
		if _, moved := d.moved[name]; !moved && match(m) {
			found = append(found, m)
		}
	}
	for _, m := range d.moved {
		if m.Stage != "" && match(m) {
			found = append(found, m)
		}
	}
	slices.SortFunc(found, func(a, b Machine) int { return cmp.Compare(a.Name, b.Name) })
	return found
}

// FindIn is find for the machines with one tag. However many pools move in a round, all the machines are read only once.
func (d *Draft) FindIn(tag string, match func(Machine) bool) (found []Machine) {
	if d.byTag == nil {
		d.byTag = map[string][]string{}
		for _, m := range d.Find(func(Machine) bool { return true }) {
			d.byTag[catalog.TagOf(m.Type)] = append(d.byTag[catalog.TagOf(m.Type)], m.Name)
		}
	}
	for _, name := range d.byTag[tag] {
		if m, ok := d.Machine(name); ok && match(m) {
			found = append(found, m)
		}
	}
	return found
}

// spend is the price of all the draft's pools.
func (d *Draft) spend() catalog.Money { return d.Base.Version.Spend + d.dearer }

// Free returns the money that the pools may still grow by. It is negative after a budget cut, until enough has been evicted.
func (d *Draft) Free() catalog.Money { return d.Spendable() - d.spend() }

// EachGroup calls add for groups of like machines, with counts and prices that add up to the draft's. Some are negative.
func (d *Draft) EachGroup(add func(like Machine, n int, price catalog.Money)) {
	for g, t := range d.Base.tallies {
		add(Machine{Type: g.MachineType, Stage: g.Stage}, t.Count, t.Price)
	}
	for name, m := range d.moved {
		old := d.Base.machines[name]
		add(old, -1, -old.Price)
		add(m, 1, m.Price)
	}
}

// MachineChanges returns the machines that moved, and the names of those that were removed.
func (d *Draft) MachineChanges() (put []Machine, remove []string) {
	for _, name := range sets.Sorted(d.moved) {
		if m := d.moved[name]; m.Stage == "" {
			remove = append(remove, name)
		} else {
			put = append(put, m)
		}
	}
	return put, remove
}

// maxReasons bounds a version's reason, which would otherwise grow with the models. An operator's edit comes first in it.
const maxReasons = 40

// Finish returns the change to save.
func (d *Draft) Finish() *Change {
	d.Change.Put, d.Change.Remove = d.MachineChanges()
	reasons := d.Notes
	for _, k := range slices.SortedFunc(maps.Keys(d.causes), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		reasons = append(reasons, fmt.Sprintf("%d %s %s", d.causes[k], k[1], k[0]))
	}
	if len(reasons) > maxReasons {
		reasons = append(reasons[:maxReasons:maxReasons], fmt.Sprintf("and %d more", len(reasons)-maxReasons))
	}
	d.Change.Reason = strings.Join(reasons, "; ")
	return &d.Change
}
