package store

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/delta"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/ledger"
	"larkspur/internal/control/members"
)

// Each saved field is of one of three classes, which TestEverySavedFieldHasAClass lists.
//
//   - Intent is what the operator has asked for. A restore takes it from the backup.
//   - A fact is something that has happened outside the log, and that no restore can undo. It goes into a version's legacy, and a
//     restore joins what every informant knows of it, whenever that informant turns up.
//   - An observation is what a leader has measured. The restored leader measures it again.
//
// No fact is taken merely from the informant with the highest number, since controllers on old disks begin a later epoch.
// This file joins the facts, but for the limits (informants.go).

// keepRealModel keeps that the model is real, and its name. A restored leader would otherwise rent simulated machines again, or
// take another model's workers for the default one's.
func (s *State) keepRealModel(d *Draft, left *legacy) {
	if left.RealModel {
		d.EndSimulation("the model was real before the restore")
	}
	// The leader may have named it meanwhile, by the workers that it saw.
	if m := d.Settings().Model(""); left.DefaultModel != "" && s.restorationIn(d).Unnamed && m.Open() {
		s.EditRestoration(d).Unnamed = false
		d.EditModel("").Name = left.DefaultModel
		d.Note("the default model stays %q", left.DefaultModel)
	}
}

// maxTakenBack bounds those in a legacy, which goes out with every version.
const maxTakenBack = 256

// takenBack returns the versions that were rolled back: each model's latest, then each one's last but one, and so on. Those of
// unlisted models come last.
func (s *Settings) takenBack() (ids []catalog.ModelID) {
	for age, more := 1, true; more; age++ {
		more = false
		for i := range s.Models {
			if all := s.Models[i].AllTakenBack(); age <= len(all) && len(ids) < maxTakenBack {
				ids, more = append(ids, catalog.ModelID{Model: s.Models[i].Name, Version: all[len(all)-age]}), true
			}
		}
	}
	for _, id := range slices.Backward(s.UnlistedRollbacks) {
		ids = append(ids, id)
	}
	return ids[:min(len(ids), maxTakenBack)]
}

// keepTakenBack keeps an informant's rollbacks, so that an old file starts none of those rollouts again.
func (d *Draft) keepTakenBack(ids []catalog.ModelID) {
	for _, id := range slices.Backward(ids) {
		m := cmp.Or(d.Settings().Model(id.Model), d.Settings().Keeps(id.Model))
		if m == nil && !slices.Contains(d.Settings().UnlistedRollbacks, id) {
			d.EditSettings().rememberRollback(id)
			d.Note("%v was rolled back, so no old file brings it back", id)
		}
		if m == nil || slices.Contains(m.AllTakenBack(), id.Version) {
			continue
		}
		m = d.EditModel(m.Name)
		m.TakenBack = append(slices.Clip(m.TakenBack), id.Version)
		d.Note("%v was rolled back, so no old file brings it back", id)
	}
}

// Tags returns every tag under which the cluster may have machines, the present one first.
func (c *Config) Tags() []string {
	return slices.DeleteFunc(append([]string{c.Tag}, c.OtherTags...), func(tag string) bool { return tag == "" })
}

// keepTags has the listings cover an informant's tags too. So it doesn't matter which of them was the latest.
func (d *Draft) keepTags(heard []string) {
	for _, tag := range heard {
		known := *cmp.Or(d.Change.OtherTags, &d.Base.OtherTags)
		if tag != d.Base.Tag && !slices.Contains(known, tag) {
			d.Change.OtherTags, d.Change.Orphaned = new(append(slices.Clip(known), tag)), new(true) // so nothing is rented before a listing
			d.Note("machines that are tagged %s stay this cluster's", tag)
		}
	}
}

// owed returns the requests that this version may yet be billed for, and whose machines it lacks.
func (c *Config) owed() []ledger.Debt {
	debts := slices.Clone(c.Debts)
	for _, r := range c.Requests {
		debts = append(debts, ledger.Debt{Token: r.Token, Machines: len(r.Machines), MaxPrice: r.MaxPrice})
	}
	for i := range debts {
		debts[i].Epoch, debts[i].Version, debts[i].Request = c.Epoch, c.Version.Number, nil
	}
	return debts
}

// keepDebts takes an informant's open requests, in place of those of any version that it descends from.
func (d *Draft) keepDebts(left *legacy) {
	was := *cmp.Or(d.Change.Debts, &d.Base.Debts)
	is := slices.DeleteFunc(slices.Clone(was), func(old ledger.Debt) bool {
		return left.Eras.has(old.Epoch, old.Version) || slices.ContainsFunc(left.Debts, func(x ledger.Debt) bool { return x.Token == old.Token })
	})
	for _, debt := range left.Debts {
		if debt.Machines > 0 && debt.MaxPrice > 0 {
			is = append(is, debt)
		}
	}
	if !slices.Equal(is, was) {
		d.Change.Debts = &is
		d.Note("%d launches from before the restore may still land, and keep their money", len(is))
	}
}

// keepBill has the restored budget shown as a pending cut if the machines that ran cost more.
func (d *Draft) keepBill(bill catalog.Money) {
	budget := min(d.Settings().Budget, cmp.Or(d.Change.Limits, &d.Base.Limits).Budget.Amount)
	if bill > budget && bill > max(d.Base.CutFrom, d.Change.CutFrom) {
		d.Change.CutUnmet, d.Change.CutFrom = true, bill
		d.Note("the machines cost $%.2f an hour, so some will be released", bill.USD())
	}
}

// uncappedPrices returns the prices that a cloud doesn't enforce, by offer.
func uncappedPrices(types []catalog.Type) map[string]catalog.Money {
	prices := map[string]catalog.Money{}
	for i := range types {
		if t := &types[i]; !t.Preemptible && len(t.InstanceTypes) > 0 {
			prices[t.Offer()] = t.Price
		}
	}
	return prices
}

// maxDroppedPrices bounds Settings.DroppedPrices, which goes out with every version.
const maxDroppedPrices = 128

// NoteDroppedPrices remembers the prices of the offers that a draft takes out of the catalog.
func (d *Draft) NoteDroppedPrices() {
	if was := d.Base.Settings.Catalog.Types; !delta.Same(was, d.Settings().Catalog.Types) {
		d.rememberPrices(uncappedPrices(was))
	}
}

// rememberPrices adds to DroppedPrices those of some offers that the catalog lacks. They come before the earlier ones.
func (d *Draft) rememberPrices(prices map[string]catalog.Money) {
	was, offered, is := d.Settings().DroppedPrices, uncappedPrices(d.Settings().Catalog.Types), map[string]catalog.Money{}
	for _, offer := range slices.Concat(sets.Sorted(prices), sets.Sorted(was)) {
		if _, has := offered[offer]; !has && len(is) < maxDroppedPrices {
			is[offer] = cmp.Or(prices[offer], was[offer])
		}
	}
	if !maps.Equal(is, was) {
		d.EditSettings().DroppedPrices = is
	}
}

// NoteRepriced records in a draft that the operator has given a type's offer a price by name since a restore. A file or a catalog is no
// such word, since it may have been written before the price rose. Nor is the backup's own price, while the restore waits.
func (s *State) NoteRepriced(d *Draft, t *catalog.Type) {
	isRepeat := s.Unconfirmed() && uncappedPrices(d.Base.Settings.Catalog.Types)[t.Offer()] == t.Price
	if s.Restored > 0 && !isRepeat {
		d.Change.Set = append(d.Change.Set, repricedSetting+t.Offer())
	}
}

// keepPrices raises each uncapped price to an informant's. The budget holds only at what the cloud now charges.
// A price that NoteRepriced has recorded is the later word.
func (s *State) keepPrices(d *Draft, heard map[string]catalog.Money) {
	own, raised := uncappedPrices(d.Settings().Catalog.Types), map[string]catalog.Money{}
	for _, t := range d.Settings().Catalog.Types {
		if s.SetIn[repricedSetting+t.Offer()] > s.Restored {
			delete(own, t.Offer())
		}
	}
	for _, offer := range sets.Sorted(own) {
		if heard[offer] > own[offer] {
			raised[offer] = heard[offer]
			d.Note("the price of %s stays raised to $%g an hour", offer, heard[offer].USD())
		}
	}
	if len(raised) > 0 {
		d.EditSettings().Catalog.SetPrices(raised)
		d.repriceMachines(raised)
	}
	d.rememberPrices(heard)
}

// repriceMachines is for a witness that comes after machines have been rented at the old prices. Queued machines give way to them, and
// then it evicts those that no longer fit.
func (d *Draft) repriceMachines(prices map[string]catalog.Money) {
	free, queued := d.Free(), d.Find(func(m Machine) bool { return m.InPool() && d.Base.Queued(m) })
	for _, m := range d.Find(func(m Machine) bool { return m.InPool() && m.Stage != Requested }) {
		t := d.Settings().Catalog.Find(m.Type)
		if t == nil || prices[t.Offer()] <= m.Price {
			continue
		}
		free, m.Price = free+m.Price, prices[t.Offer()]
		for ; free < m.Price && len(queued) > 0; queued = queued[1:] {
			d.Move(queued[0], Evicted, "gave way to machines that run")
			free += queued[0].Price
		}
		if m.Price <= free {
			free -= m.Price
			d.Move(m, m.Stage, "counted at the raised price")
		} else {
			d.Move(m, Evicted, "evicted")
		}
	}
}

// keepRegistrars writes an informant's registrars into a draft, if they are the latest that the restore has heard of. The backup's
// may have been replaced and still run. They lack the IDs that were won since, and would grant them again.
func (s *State) keepRegistrars(d *Draft, heard members.Keepers) {
	if heard.Number <= s.restorationIn(d).Lineup {
		return
	}
	r, lists := s.EditRestoration(d), d.Settings().MemberLists()
	known := r.Voters
	r.Lineup, r.Voters = heard.Number, heard.Voters
	switch {
	case s.Restoration.Unheard:
		lists = lists.WithKeepers(heard)
	case slices.Equal(heard.Voters, known):
		return
	default:
		lists = lists.WithLateKeepers(heard, known)
	}
	d.EditSettings().SetMemberLists(lists)
	d.Note("the registrars stay %s", strings.Join(lists.Registrars, ", "))
}

// HearRegistrars writes into a draft what the registrars themselves have told a restore. It then starts the move to those that the
// restored controller was given.
func (s *State) HearRegistrars(d *Draft, end members.TrailEnd) {
	if !s.Restoration.Unheard {
		return
	}
	s.keepRegistrars(d, end.Latest)
	s.awaitNewcomers(d)
	s.HearNewcomers(d, end.Running)
	if lists, note := d.Settings().MemberLists().MovingTo(s.Restoration.GivenRegistrars, end); note != "" {
		d.EditSettings().SetMemberLists(lists)
		d.Note("%s", note)
	}
}
