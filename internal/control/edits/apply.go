package edits

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// This file decides what applying a file changes, and apply_edits.go makes those changes. The state remembers the file that was
// applied last, and the first settings count as one.

// ApplyEdit applies a settings file.
type ApplyEdit struct {
	File *manifest.Cluster `json:"file"`
	// Overwrite names the fields that take the file's value whoever has changed them.
	Overwrite []string `json:"overwrite,omitempty"`
}

// Refusal is the error of an apply that would undo something. It wraps ErrConflict.
type Refusal struct{ manifest.Report }

func (r *Refusal) Error() string { return fmt.Sprintf("%v:\n%s", ErrConflict, r.Explain()) }
func (*Refusal) Unwrap() error   { return ErrConflict }

// ErrApplied says that a file has been applied already. That is a success: see WriteRepeat.
var ErrApplied = errors.New("the file is the one that was applied last")

// WriteRepeat completes a draft that ended with ErrApplied. It changes no setting. But it needs a version, or another file that was
// sent earlier, and held up, could still follow it.
func WriteRepeat(d *store.Draft) {
	d.Change.Set = []string{store.FileSetting}
	d.Note("the last file applied again")
}

// apply writes into a draft what a file changes, and the file itself.
//
// It is a three-way merge of the last file, the running cluster and the new file. A field that the new file leaves as
// it was keeps whatever a command has set since. So a pipeline that applies one file every hour doesn't undo an
// emergency budget cut.
func (ed Editor) apply(d *store.Draft, e *ApplyEdit, base *uint64) error {
	s, last, now := &d.Base.Settings, &ed.saved.Applied, ed.Time()
	file := e.File.At(now)
	if err := checkDefaultModel(s, file); err != nil {
		return err
	}
	aims := askedAims(last.Fields, file, e.Overwrite)
	live := s.DescribeWith(aims).At(now)
	target, report := manifest.MergePriced(manifest.FieldsAt(last.Fields, now), live, file, e.Overwrite, catalog.Prices(s.Catalog.Types))
	conflicts := len(report.Refused)
	refuseReturns(ed.saved, &report, e)
	if last.Version == 0 {
		refuseUnknownPast(&report, conflicts, e.Overwrite)
	}
	d.Report = &report
	if len(report.Refused) > 0 {
		return &Refusal{report}
	}
	patch := manifest.Patch(last.Fields, e.File.Fields())
	if len(patch) == 0 && len(report.Changed) == 0 && file.Revision == s.Revision {
		report.Repeat = true
		return ErrApplied
	}
	d.Change.Applied, d.EditSettings().Revision = &patch, file.Revision
	d.Note("a file applied")
	a := applier{Editor: ed, d: d, target: target, was: live.ModelsByName()}
	if len(report.Changed) == 0 {
		a.dropOffers() // which no field shows
		return nil
	}
	if err := a.run(); err != nil {
		return err
	}
	noteOffers(d)
	if base != nil {
		if err := anySetSince(ed.saved, d.Change.Set, *base); err != nil {
			return err
		}
	}
	// Edits keep some things that they aren't given, such as a type's instance types. An apply must not then seem to have worked.
	if _, left := manifest.Merge(live.Fields(), d.Settings().DescribeWith(aims).At(now), target, nil); len(left.Changed) > 0 {
		stuck := left.Changed[0].Brief()
		return fmt.Errorf("%s can't be changed from %s to %s in a running cluster", stuck.Field, stuck.Live, stuck.File)
	}
	return nil
}

// noteOffers records the price of each type as set, if a draft changes what it rents, its price or its quota. A file gives those to
// all the models at once, with no edit that would name them.
func noteOffers(d *store.Draft) {
	before, changed := map[string]catalog.Type{}, map[string]bool{}
	for _, t := range d.Base.Settings.Catalog.Types {
		before[t.Name] = t
	}
	for _, t := range d.Settings().Catalog.Types {
		if was, known := before[t.Name]; known && (was.Price != t.Price || was.Offer() != t.Offer() || was.MaxCount != t.MaxCount) {
			changed[store.PriceSetting+store.PlainType(t.Name)] = true
		}
	}
	d.Change.Set = append(d.Change.Set, slices.Sorted(maps.Keys(changed))...)
}

// checkDefaultModel refuses a file that would send the queries which name no model to another one.
func checkDefaultModel(s *store.Settings, file *manifest.Cluster) error {
	if first := &s.Models[0]; !first.Open() && len(file.Models) > 0 && file.Models[0].Name != first.Name {
		return fmt.Errorf("the cluster's default model is %s, so the file must list that first, and not %s", first.Name, file.Models[0].Name)
	}
	return nil
}

// askedAims returns the weights by which each model is compared with a file. If the leader has rolled back what the last file asked
// for, no operator has changed anything: that file doesn't start it again, and the next version meets no conflict.
func askedAims(last manifest.Fields, file *manifest.Cluster, overwrite []string) func(*store.Model) map[string]int {
	inFile := file.ModelsByName()
	return func(m *store.Model) map[string]int {
		aims, abandoned := m.Aims(), m.Abandoned()
		if m.Rollout.Cause == "" || abandoned == nil || manifest.Covers(overwrite, versionField(m.Name)...) {
			return aims
		}
		fileAgrees := inFile[m.Name] != nil && maps.Equal(inFile[m.Name].Weights, aims)
		if !fileAgrees && manifest.GaveWeights(last, m.Name, abandoned) {
			return abandoned
		}
		return aims
	}
}

const budgetField = "budget_usd_per_hour"

func versionField(model string) []string { return []string{"models", model, "version"} }

// refuseUnknownPast refuses every change of a cluster's first file, and says so of the merge's own conflicts, which come first.
func refuseUnknownPast(r *manifest.Report, conflicts int, overwrite []string) {
	for i := range conflicts {
		r.Refused[i].Why = "no file has been applied yet, so a command may have set it"
	}
	for _, added := range slices.Clone(r.Changed) {
		r.Refuse(added.Path, "no file has been applied yet, so a command may have taken it out", overwrite)
	}
}

// refuseReturns refuses what would bring back a budget that was cut, a tenant that was revoked, or a rollout that was rolled back.
// The merge alone allows that once a newer file has agreed to the cut: the older file then looks like one more change. Only a higher
// revision proves that a file is newer than the last, and so than what was taken back before that one was applied.
func refuseReturns(s *store.State, r *manifest.Report, e *ApplyEdit) {
	file, revision := e.File, s.Settings.Revision
	if file.Revision < revision && !manifest.Covers(e.Overwrite, "revision") {
		latest := fmt.Sprint(revision)
		r.Refused = append(r.Refused, manifest.Difference{Field: "revision", Last: latest, Live: latest, File: fmt.Sprint(file.Revision), Why: "this file is older"})
	}
	highest := s.Limits.Revision // which includes the files that a restore gave up
	refuse := func(field []string, what string, takenBackIn uint64) {
		if takenBackIn > s.Applied.Version {
			r.Refuse(field, what+" since", e.Overwrite)
		} else if file.Revision <= highest {
			r.Refuse(field, fmt.Sprintf("%s, and this file may be from before that (if it isn't, give it 'revision: %d')", what, highest+1), e.Overwrite)
		}
	}
	upgraded := s.Applied.First != 1 // an earlier release kept no former budgets
	// A restore lets older files in again. One that a later file overtook has a budget that the cluster never had.
	overtaken := s.Restored > 0 && file.Revision < highest
	mayBeOld := upgraded || overtaken || s.Limits.MayHaveHad(file.Budget)
	if file.Budget > s.Limits.Budget.Amount && mayBeOld {
		refuse([]string{budgetField}, "that budget may have been cut", s.Limits.Budget.Version)
	}
	for _, t := range file.Tenants {
		if word := s.Limits.Tenants[t.Name]; word.Revoked {
			refuse([]string{"tenants", t.Name}, "it has been revoked", word.Version)
		}
	}
	inFile := file.ModelsByName()
	if first := &s.Settings.Models[0]; first.Open() && len(file.Models) > 0 {
		inFile[first.Name] = &file.Models[0]
	}
	for i := range s.Settings.Models {
		m := &s.Settings.Models[i]
		if asked := inFile[m.Name]; asked != nil && m.Revives(asked.Weights) {
			refuse(versionField(asked.Name), "it has been rolled back", 0)
		}
		if asked := inFile[m.Name]; asked != nil && maps.Equal(asked.Weights, m.Abandoned()) {
			r.RolledBack = append(r.RolledBack, m.Name+"/"+m.Rollout.Version)
		}
	}
	for _, id := range s.Settings.UnlistedRollbacks {
		if asked := inFile[id.Model]; asked != nil && asked.Weights[id.Version] > 0 {
			refuse(versionField(id.Model), "it has been rolled back", 0)
		}
	}
}
