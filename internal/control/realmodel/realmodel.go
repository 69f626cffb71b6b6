// Package realmodel keeps the settings true to what real machines say of their models: their names, their features, whether
// they take queries whole, and what each costs on a shared machine.
//
// Its invariant is that once a real model has been seen, the settings say so for good (store.Settings.RealModel), and no
// simulated machine serves again. A simulated machine's scores are made up, and a caller couldn't tell them from the model's.
package realmodel

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/sets"
	"larkspur/internal/base/tensor"
	"larkspur/internal/control/holdings"
	"larkspur/internal/control/presence"
	"larkspur/internal/control/store"
)

// follower has what one round knows of the machines' models.
type follower struct {
	presence *presence.Tracker
	holdings *holdings.Tracker
	now      time.Duration
}

// Follow writes into a draft whatever the machines' reports of their models call for. maySimulate, unless it is nil,
// reports whether anyone has asked this controller for simulated machines.
func Follow(d *store.Draft, serving *presence.Tracker, held *holdings.Tracker, now time.Duration, maySimulate func(*store.Settings) bool) {
	if s := d.Settings(); maySimulate != nil && !s.RealModel && !maySimulate(s) {
		d.EndSimulation("the leader wasn't started with --simulate")
	}
	f := follower{serving, held, now}
	f.keepToRealModel(d)
	f.noteVersions(d)
}

// noteVersions saves which versions an open model's machines run.
func (f *follower) noteVersions(d *store.Draft) {
	if !d.Settings().Models[0].Open() {
		return
	}
	running := map[string]bool{}
	for id := range f.presence.ServingVersions(d.Settings().RealModel) {
		running[id.Version] = true
	}
	d.NoteOpenVersions(sets.Sorted(running))
}

// keepToRealModel ends the use of simulated machines once a machine with a real model has been reported, or the catalog is one's.
func (f *follower) keepToRealModel(d *store.Draft) {
	if f.presence.SawReal() {
		d.EndSimulation("a real model has joined")
	} else if s := d.Settings(); s.Catalog.Real || s.RealModel {
		d.EndSimulation("the catalog is a real model's")
	}
	f.keepToOneModel(d)
	f.confirmFirstVersion(d)
	f.followWhole(d)
	f.followUnshared(d)
	if d.Settings().SharesMachines && d.Settings().RealModel {
		f.followSignatures(d)
		f.followCosts(d)
	}
}

// confirmFirstVersion takes the machines' word for a name that an earlier release may have got wrong.
func (f *follower) confirmFirstVersion(d *store.Draft) {
	s := d.Settings()
	v := s.UnconfirmedVersion()
	if v == nil {
		return
	}
	for id := range f.presence.ServingVersions(true) {
		if s.Model(id.Model) == s.Model("") && id.Version == v.Version {
			d.ConfirmFirstVersion(v.Version)
			return
		}
	}
	if described := f.presence.Described(); described != "" && s.Model("").WantsMachines(v) {
		d.ConfirmFirstVersion(described)
	}
}

// followWhole marks a version's types as Whole while at least half of its real machines take their queries whole, and
// otherwise unmarks them. The workers' settings and probes decide that, and a catalog may be older than either.
func (f *follower) followWhole(d *store.Draft) {
	if !d.Settings().RealModel {
		return
	}
	lead := map[string]int{} // by tag: how many more machines take them whole than don't
	for name, model := range f.presence.Declared() {
		own, _ := f.presence.OwnMachine(name)
		machineType := own.Type
		if m, rented := d.Machine(name); rented {
			machineType = m.Type
		}
		if s := tensor.SignatureOf(&model); s != nil && machineType != "" && f.presence.Attached(name) {
			lead[catalog.TagOf(machineType)] += 2*sets.OneIf(s.Whole) - 1
		}
	}
	was := d.Settings().Catalog.Types
	for i, t := range was {
		if n, known := lead[catalog.TagOf(t.Name)]; known && t.Whole != (n >= 0) {
			s := d.EditSettings()
			if delta.Same(s.Catalog.Types, was) {
				s.Catalog.Types = slices.Clone(was)
			}
			s.Catalog.Types[i].Whole = n >= 0
			if n >= 0 {
				d.Note("%s takes its queries whole, and is rated for that", t.Name)
			} else {
				d.Note("%s merges and splits its queries, and is rated for that", t.Name)
			}
		}
	}
}

// keepToOneModel gives the open model the name of the real one that its machines run. Dispatchers then take no worker of
// another. Of several, it prefers one that serves already, then the catalog's, and then the one with most machines.
func (f *follower) keepToOneModel(d *store.Draft) {
	s, h := d.Settings(), f.presence
	if !h.SawReal() || s.Models[0].Name != "" || !h.Informed(f.now) {
		return
	}
	machines, serving := map[string]int{}, map[string]bool{}
	for name, m := range h.Declared() {
		_, rented := d.Machine(name)
		if m.Real && (!d.Base.Gathering || rented || h.Attached(name) || h.HoldsDrained(name, f.now)) {
			machines[m.Name]++
			serving[m.Name] = serving[m.Name] || h.Attached(name)
		}
	}
	if len(machines) == 0 {
		return
	}
	described := s.Catalog.First().Model
	name := slices.MaxFunc(slices.Sorted(maps.Keys(machines)), func(a, b string) int {
		return cmp.Or(sets.OneIf(serving[a])-sets.OneIf(serving[b]), sets.OneIf(a == described)-sets.OneIf(b == described), machines[a]-machines[b])
	})
	// The workers of a restored cluster may run models that were added beside the default one, and are no more likely to be it
	// for being more, or quicker to join. Only the default model can have the catalog's name.
	if d.Base.Gathering && name != described {
		const undecided = "the backup doesn't say which model is the default one: stop the others' workers until it serves, or name it in a catalog"
		if len(machines) > 1 && !strings.Contains(d.Base.Version.Reason, undecided) {
			d.Note("workers run %s, and %s", strings.Join(sets.Sorted(machines), " and "), undecided)
		}
		if len(machines) > 1 || h.Watched(h.FirstReal()) < 2*presence.SilentAfter {
			return
		}
	}
	d.EditModel("").Name = name
	d.Note("the cluster serves model %q, and takes workers of another only after its rollout", name)
}
