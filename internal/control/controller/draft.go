package controller

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// draft is the next version while the leader works on it. It reads as the saved version with the changes so far.
type draft struct {
	base   *Config
	change change
	// moved holds the machines that changed. One that was removed has no stage.
	moved map[string]Machine
	notes []string
	// causes counts the moves, by cause and type.
	causes map[[2]string]int
	rented int
	// dearer is what the moves add to the pool's price.
	dearer catalog.Money
	// byTag names each pool's machines. It is nil until findIn first needs it.
	byTag map[string][]string
	// requeued names the machines whose request the draft settles without them. They are queued from the next version on.
	requeued map[string]bool
}

func newDraft(base *Config) *draft {
	return &draft{base: base, requeued: map[string]bool{}, change: change{Base: base.Version.Number, Parent: base.Version.Hash}}
}

func (d *draft) note(format string, args ...any) {
	d.notes = append(d.notes, fmt.Sprintf(format, args...))
}

// noteFor is note for a model, and for a version unless that is nil. An open model is the only one, so it isn't named.
func (d *draft) noteFor(m *Model, v *ModelVersion, note string) {
	switch {
	case m.Open(), m.Traffic == nil && d.settings().SharesMachines:
		d.note("%s", note)
	case v == nil:
		d.note("%s: %s", m.Name, note)
	default:
		d.note("%s: %s", m.ID(v), note)
	}
}

func (d *draft) empty() bool { return len(d.notes) == 0 && len(d.moved) == 0 }

func (d *draft) settings() *Settings { return cmp.Or(d.change.Settings, &d.base.Settings) }
func (d *draft) membership() *config.Membership {
	return cmp.Or(d.change.Membership, &d.base.Membership)
}

func (d *draft) editSettings() *Settings {
	if d.change.Settings == nil {
		d.change.Settings = new(d.base.Settings)
	}
	return d.change.Settings
}

func (d *draft) editMembership() *config.Membership {
	if d.change.Membership == nil {
		d.change.Membership = new(d.base.Membership)
		d.change.Membership.Version, d.change.Membership.Dispatchers = 0, slices.Clone(d.base.Membership.Dispatchers)
		d.change.Membership.Layouts = maps.Clone(d.base.Membership.Layouts)
		d.change.Retired = slices.Clone(d.base.Retired)
	}
	return d.change.Membership
}

func (d *draft) machine(name string) (Machine, bool) {
	m, ok := d.moved[name]
	if !ok {
		m = d.base.machines[name]
	}
	return m, m.Stage != ""
}

// move puts a machine in a stage. The cause completes "12 small …" in the version's reason.
func (d *draft) move(m Machine, to Stage, cause string) {
	if d.moved == nil {
		d.moved, d.causes = map[string]Machine{}, map[[2]string]int{}
	}
	if (d.base.queued(m) || d.requeued[m.Name]) && (to == Draining || to == Evicted) {
		to = "" // the cloud will never launch it, so there is nothing to wait for
	}
	old, moved := d.moved[m.Name]
	if !moved {
		old = d.base.machines[m.Name]
	}
	if isNew := !moved && old.Stage == ""; isNew && d.byTag != nil {
		d.byTag[tagOf(m.Type)] = append(d.byTag[tagOf(m.Type)], m.Name)
	}
	m.Stage = to
	d.dearer += m.Price*money(count(m.inPool())) - old.Price*money(count(old.inPool()))
	d.moved[m.Name] = m
	d.causes[[2]string{cause, m.Type}]++
}

func (d *draft) remove(m Machine, cause string) { d.move(m, "", cause) }

// find returns the machines that match, in order of name. It reads the whole pool, so routine rounds don't call it.
func (d *draft) find(match func(Machine) bool) []Machine {
	var found []Machine
	for name, m := range d.base.machines {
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

// findIn is find for the machines with one tag. However many pools move in a round, all the machines are read only once.
func (d *draft) findIn(tag string, match func(Machine) bool) (found []Machine) {
	if d.byTag == nil {
		d.byTag = map[string][]string{}
		for _, m := range d.find(func(Machine) bool { return true }) {
			d.byTag[tagOf(m.Type)] = append(d.byTag[tagOf(m.Type)], m.Name)
		}
	}
	for _, name := range d.byTag[tag] {
		if m, ok := d.machine(name); ok && match(m) {
			found = append(found, m)
		}
	}
	return found
}

// spend is the price of all the draft's pools.
func (d *draft) spend() catalog.Money { return d.base.Version.Spend + d.dearer }

// free returns the money that the pools may still grow by. It is negative after a budget cut, until enough has been evicted.
func (d *draft) free() catalog.Money { return d.spendable() - d.spend() }

// eachGroup calls add for groups of like machines, with counts and prices that add up to the draft's. Some are negative.
func (d *draft) eachGroup(add func(like Machine, n int, price catalog.Money)) {
	for g, t := range d.base.tallies {
		add(Machine{Type: g.machineType, Stage: g.stage}, t.count, t.price)
	}
	for name, m := range d.moved {
		old := d.base.machines[name]
		add(old, -1, -old.Price)
		add(m, 1, m.Price)
	}
}

// machineChanges returns the machines that moved, and the names of those that were removed.
func (d *draft) machineChanges() (put []Machine, remove []string) {
	for _, name := range sortedKeys(d.moved) {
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

// finish returns the change to save.
func (d *draft) finish() *change {
	d.change.Put, d.change.Remove = d.machineChanges()
	reasons := d.notes
	for _, k := range slices.SortedFunc(maps.Keys(d.causes), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
		reasons = append(reasons, fmt.Sprintf("%d %s %s", d.causes[k], k[1], k[0]))
	}
	if len(reasons) > maxReasons {
		reasons = append(reasons[:maxReasons:maxReasons], fmt.Sprintf("and %d more", len(reasons)-maxReasons))
	}
	d.change.Reason = strings.Join(reasons, "; ")
	return &d.change
}

func sortedKeys[V any](m map[string]V) []string {
	if len(m) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m))
}

// discard deletes from a map that every round reads. A Go map never shrinks, and takes as long to range over as when it
// was largest, so one that held a whole booting pool is replaced once it is empty.
func discard[V any](m *map[string]V, name string) {
	if _, ok := (*m)[name]; !ok {
		return
	}
	delete(*m, name)
	if len(*m) == 0 {
		*m = map[string]V{}
	}
}

func money(n int) catalog.Money { return catalog.Money(n) }

func count(is bool) int {
	if is {
		return 1
	}
	return 0
}
