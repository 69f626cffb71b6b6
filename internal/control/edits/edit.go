package edits

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/schedule"
	"larkspur/internal/base/sets"
	"larkspur/internal/control/manifest"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/store"
)

// Edit is an operator's change. Fields that are unset leave things as they are.
type Edit struct {
	// Base is the latest version at the time that the edit was sent. The edit fails with ErrConflict if an operator has
	// set any of the same settings since. Without a base it is saved whenever it arrives.
	Base *uint64 `json:"base,omitempty"`
	// Unordered says that it came over the network without a base, so it may be of any age (unordered.go).
	Unordered bool `json:"-"`
	// Apply stands for all the edits that a file calls for. It goes with no other change.
	Apply *ApplyEdit `json:"apply,omitempty"`
	// Budget 0 releases every machine.
	Budget *catalog.Money `json:"budget,omitempty"`
	// DemandQPS ends Auto and a fixed pool. 0 asks for the most capacity that the budget buys.
	DemandQPS *float64 `json:"demand_qps,omitempty"`
	// Auto makes the demand follow the load, from DemandQPS if that is set too.
	Auto bool `json:"auto,omitempty"`
	// Floor schedules a floor, in place of any with its name. RemoveFloor names one to remove.
	Floor       *schedule.Floor `json:"floor,omitempty"`
	RemoveFloor string          `json:"remove_floor,omitempty"`
	// InTime is the share of queries in time that the reserve aims for.
	InTime *float64 `json:"in_time,omitempty"`
	// Protocol is how most queries arrive.
	Protocol *catalog.Protocol `json:"protocol,omitempty"`
	// InsureZone turns the insurance against a lost zone on or off.
	InsureZone *bool `json:"insure_zone,omitempty"`
	// Catalog replaces the catalog. Machines of a type that it lacks are replaced, and then drained.
	Catalog *catalog.Catalog `json:"catalog,omitempty"`
	// Prices sets the price of new rentals, by type.
	Prices map[string]catalog.Money `json:"prices,omitempty"`
	// Workload changes the declared workload.
	Workload *Declaration `json:"workload,omitempty"`
	Tenant   *TenantEdit  `json:"tenant,omitempty"`
	// Model is the NAME or NAME/VERSION that the demand, the floors, the catalog and the workload are for. Empty means the default model.
	// It may name a pipeline, for a demand or a floor.
	// A version's demand is for the queries that name it, and may be 0.
	Model    string        `json:"model,omitempty"`
	Rollout  *RolloutEdit  `json:"rollout,omitempty"`
	Rollback *RollbackEdit `json:"rollback,omitempty"`
	// Retire is the NAME or NAME/VERSION to release and unlist.
	Retire string `json:"retire,omitempty"`
	// ID, if set, is the same for every copy of the edit. Resent says that an earlier copy may have been saved.
	ID     string `json:"id,omitempty"`
	Resent bool   `json:"resent,omitempty"`
	// Drain names a machine to take out of service. A rented one is released, and replaced if it is needed.
	Drain string `json:"drain,omitempty"`
	// Undrain names a drained worker of the operator's own, to take back into service.
	Undrain          string `json:"undrain,omitempty"`
	RemoveDispatcher string `json:"remove_dispatcher,omitempty"`
	// ConfirmRestore is the operator's word that a restore lacks no later cut or revocation.
	ConfirmRestore bool `json:"confirm_restore,omitempty"`
	// AcceptConfig is the operator's word that a version may also run with another configuration.
	AcceptConfig *AcceptConfig `json:"accept_config,omitempty"`
	// Members changes the controllers or the registrars. The leader sets Vetted before it queues the edit.
	Members *members.Edit   `json:"members,omitempty"`
	Vetted  *members.Vetted `json:"-"`
}

// Outcome is what an edit led to, or in a dry run would lead to.
type Outcome struct {
	// Version is the one that holds the edit. In a dry run it has no hash.
	Version store.Version `json:"version"`
	// Plan is the pool that the cluster then moves to.
	Plan plan.Plan `json:"plan"`
	// Report is set if the edit applies a file.
	Report *manifest.Report `json:"report,omitempty"`
}

// ErrInvalid is wrapped by the error of an edit that can't be right. Nothing was saved.
var ErrInvalid = errors.New("invalid change")

// checkBudget rejects a budget or a catalog that leaves nothing to rent. A budget isn't to blame if no type could serve at any price.
func checkBudget(s *store.Settings, set []string) error {
	isCatalog := func(name string) bool { return strings.HasPrefix(name, store.CatalogSetting) }
	switch w := s.DeclaredWorkload(); {
	case slices.ContainsFunc(set, isCatalog):
		return plan.CheckBudget(s.AsPool().Lasting(), w, s.Budget)
	case slices.Contains(set, store.BudgetSetting) && plan.CheckDelay(&s.Catalog, w) == nil:
		return plan.CheckBudget(&s.Catalog, w, s.Budget)
	}
	return nil
}

// Write writes an operator's change into a draft.
func (ed Editor) Write(d *store.Draft, e Edit) error {
	if e.Apply != nil { // before its base is checked, since a repeat of a file conflicts with nothing
		if err := ed.apply(d, e.Apply, e.Base); err != nil {
			return err
		}
	}
	if err := ed.write(d, e); err != nil {
		return err
	}
	if err := replaceOutmoded(d); err != nil {
		return err
	}
	d.FeedModels()
	d.KeepOwnDemands()
	s := d.Settings()
	if err := d.NewFault(); err != nil {
		return err
	}
	if s.Budget > 0 && !ed.HasOwnMachines() {
		if err := checkBudget(s, d.Change.Set); err != nil {
			return err
		}
	}
	if err := cmp.Or(ed.drainByName(d, e.Drain), undrain(d, e.Undrain), store.RemoveDispatcher(d, e.RemoveDispatcher), ed.EditMembers(d, e.Vetted)); err != nil {
		return err
	}
	if d.Empty() {
		return errors.New("it changes nothing")
	}
	d.Change.Undated = e.mayBeOld() && ed.saved.MayLackChanges()
	if err := cmp.Or(ed.checkOrder(d, &e), ed.checkWait(d, &e)); err != nil {
		return err
	}
	for _, name := range sets.Sorted(e.Prices) {
		if t, err := offerNamed(s, name); err == nil {
			ed.saved.NoteRepriced(d, t)
		}
	}
	if e.Rollback == nil {
		ed.saved.NoteChosen(d)
	}
	return nil
}

// write is the part of edit that changes the settings, without the checks of the whole. An apply calls it many times.
func (ed Editor) write(d *store.Draft, e Edit) error {
	if err := checkBase(ed.saved, &e); err != nil {
		return err
	}
	s := d.EditSettings()
	if p := e.pipelineOf(s); p != nil {
		e.Model = p.Name
	} else if err := checkSharedEdit(s, &e); err != nil {
		return err
	}
	if e.Catalog != nil {
		var err error
		e.Catalog, err = withOffers(s, &e)
		if err != nil {
			return err
		}
	}
	if e.Budget != nil {
		s.Budget = *e.Budget
		d.Note("budget set to $%.2f an hour", s.Budget.USD())
	}
	if e.ConfirmRestore {
		ed.saved.ConfirmRestore(d)
	}
	if err := e.AcceptConfig.write(d); err != nil {
		return err
	}
	if e.Protocol != nil {
		s.Protocol = *e.Protocol
		d.Note("the protocol set to %v", s.Protocol)
	}
	if e.InTime != nil {
		if err := setInTime(d, *e.InTime); err != nil {
			return err
		}
	}
	if err := ed.editModels(d, &e); err != nil {
		return err
	}
	if err := ed.editOneModel(d, &e); err != nil {
		return err
	}
	s.SumDemands()
	if err := insureZone(d, e.InsureZone); err != nil {
		return err
	}
	d.Change.Set = append(d.Change.Set, e.settings(s)...)
	if e.ID != "" {
		d.Change.Set = append(d.Change.Set, store.EditID+e.ID)
	}
	if e.Tenant != nil {
		if err := WriteTenant(d, e.Tenant); err != nil {
			return err
		}
	}
	if e.Catalog != nil && e.For() == "" {
		shareOffers(s, e.Catalog, &d.Base.Settings)
	}
	if e.Catalog != nil {
		ed.spreadCatalog(d, catalog.ParseModelID(e.For()))
	}
	return editPrices(d, s, e)
}

// editVersion writes the parts of an edit that each model has for itself. Its catalog is for the version with the tag.
func (ed Editor) editVersion(d *store.Draft, model, tag string, e *Edit) error {
	s := d.EditSettings()
	t := d.EditTraffic(s.WithStream(model))
	setDemand(d, t, e)
	if err := ed.editFloors(d, t, e); err != nil {
		return err
	}
	if e.Catalog != nil {
		if err := ed.replaceCatalog(d, s.WithStream(model), tag, *e.Catalog); err != nil {
			return err
		}
		ed.followCatalog(d, e.Catalog)
	}
	p := s.PoolSettings(s.WithStream(model), tag)
	err := Declare(d, &p, e.Workload)
	*t = p.Traffic
	return err
}

// setDemand writes an edit's demand, if it has one, into some traffic of a draft's.
func setDemand(d *store.Draft, t *store.Traffic, e *Edit) {
	s := d.EditSettings()
	if e.DemandQPS != nil {
		t.SetDirectQPS(*e.DemandQPS)
		t.Auto, s.Pool = false, nil
		if t.DemandQPS == 0 && len(s.Models) == 1 { // of several, only a pipeline's stage may have 0
			d.Note("demand set to the most that the budget buys")
		} else {
			d.Note("demand set to %.0f queries a second", *e.DemandQPS)
		}
	}
	if e.Auto {
		t.Auto, s.Pool = true, nil
		d.Note("demand set to follow the load")
	}
}

// editPrices sets the price of new rentals. Machines that are rented already keep their own.
func editPrices(d *store.Draft, s *store.Settings, e Edit) error {
	for _, name := range sets.Sorted(e.Prices) {
		t, err := offerNamed(s, name)
		if err != nil {
			return err
		}
		s.Catalog.SetPrices(map[string]catalog.Money{t.Offer(): e.Prices[name]})
		d.Note("price of %s set to $%.4f an hour", name, e.Prices[name].USD())
	}
	return nil
}

// drainByName takes a machine out of service. An empty name changes nothing.
func (ed Editor) drainByName(d *store.Draft, name string) error {
	m, ok := d.Machine(name)
	if !ok {
		m, ok = ed.OwnMachine(name)
	}
	switch {
	case name == "":
		return nil
	case !ok:
		return fmt.Errorf("there is no machine %q", name)
	case m.Leaving():
		return fmt.Errorf("machine %q is draining already", name)
	case d.StartVacating(m):
		return nil
	}
	d.Move(m, store.Draining, "drained by the operator")
	return nil
}

// undrain ends a drain that can still be ended: that of an operator's own worker, or of a shared machine that still
// serves.
func undrain(d *store.Draft, name string) error {
	switch m, listed := d.Machine(name); {
	case name == "", d.StopVacating(name):
	case !listed || !m.Leaving():
		return fmt.Errorf("no worker named %q is drained", name)
	case !m.Own:
		return fmt.Errorf("machine %q is rented, so it is being released, and will be replaced if it is needed", name)
	default:
		d.Remove(m, "of the operator's taken back into service")
	}
	return nil
}

// insureZone writes an operator's choice into a draft, unless it is nil.
func insureZone(d *store.Draft, on *bool) error {
	if on == nil {
		return nil
	}
	s := d.EditSettings()
	s.InsureZone = *on
	if !*on {
		d.Note("%s turned off", store.InsureZoneSetting)
		return nil
	}
	d.Note("%s turned on", store.InsureZoneSetting)
	return plan.CheckZoneInsurance(&s.Catalog, s.DemandQPS)
}
