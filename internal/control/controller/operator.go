package controller

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/schedule"
	"larkspur/internal/control/members"
	"larkspur/internal/control/plan"
	"larkspur/internal/control/rollout"
)

// Edit is an operator's change. Fields that are unset leave things as they are.
type Edit struct {
	// Base is the latest version at the time that the edit was sent. The edit fails with ErrConflict if an operator has
	// set any of the same settings since. Without a base it is saved whenever it arrives.
	Base *uint64 `json:"base,omitempty"`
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
	// Members changes the controllers or the registrars. The leader sets vetted before it queues the edit.
	Members *members.Edit `json:"members,omitempty"`
	vetted  *members.Vetted
}

// Outcome is what an edit led to, or in a dry run would lead to.
type Outcome struct {
	// Version is the one that holds the edit. In a dry run it has no hash.
	Version Version `json:"version"`
	// Plan is the pool that the cluster then moves to.
	Plan plan.Plan `json:"plan"`
}

// ErrInvalid is wrapped by the error of an edit that can't be right. Nothing was saved.
var ErrInvalid = errors.New("invalid change")

// listed returns first settings with their list of models. If they name none, that has one open model.
func (s Settings) listed() Settings {
	if len(s.Models) == 0 {
		s.Models = []Model{rollout.NewOpen("", &s.Catalog)}
	}
	return s
}

// check rejects settings that nothing can be planned from.
func (s *Settings) check() error {
	if s.Budget < 0 {
		return errors.New("the budget is negative")
	}
	if err := s.checkSharing(); err != nil {
		return err
	}
	for i := range s.Models {
		if err := s.checkModel(&s.Models[i]); err != nil {
			return err
		}
	}
	return nil
}

func (s *Settings) checkModel(m *Model) error {
	if len(s.Models) > 1 && s.TrafficOf(m).DemandQPS == 0 && !m.Heaviest().Retired {
		return fmt.Errorf("models share the budget by their demands, so %s needs a rate, or 'auto' with a rate to start from", m.Name)
	}
	for i := range m.Versions {
		v := &m.Versions[i]
		if !m.WantsMachines(v) {
			continue
		}
		if err := new(s.poolSettings(m, v.Tag)).Check(); err != nil && m.Open() {
			return err
		} else if err != nil {
			return fmt.Errorf("%s: %w", m.ID(v), err)
		}
	}
	return nil
}

// checkBudget rejects a budget or a catalog that leaves nothing to rent. A budget isn't to blame if no type could serve at any price.
func (s *Settings) checkBudget(e *Edit) error {
	switch w := s.DeclaredWorkload(); {
	case e.Catalog != nil:
		return plan.CheckBudget(s.asPool().Lasting(), w, s.Budget)
	case e.Budget != nil && plan.CheckDelay(&s.Catalog, w) == nil:
		return plan.CheckBudget(&s.Catalog, w, s.Budget)
	}
	return nil
}

// edit writes an operator's change into a draft.
func (l *leader) edit(d *draft, e Edit) error {
	if err := l.state.checkBase(&e); err != nil {
		return err
	}
	s := d.editSettings()
	if err := s.checkSharedEdit(&e); err != nil {
		return err
	}
	if e.Catalog != nil {
		var err error
		e.Catalog, err = s.withOffers(&e)
		if err != nil {
			return err
		}
	}
	if e.Budget != nil {
		s.Budget = *e.Budget
		d.note("budget set to $%.2f an hour", s.Budget.USD())
	}
	if e.Protocol != nil {
		s.Protocol = *e.Protocol
		d.note("the protocol set to %v", s.Protocol)
	}
	if e.InTime != nil {
		if err := setInTime(d, *e.InTime); err != nil {
			return err
		}
	}
	if err := l.editModels(d, &e); err != nil {
		return err
	}
	if err := l.editOneModel(d, &e); err != nil {
		return err
	}
	s.sumDemands()
	if err := insureZone(d, e.InsureZone); err != nil {
		return err
	}
	d.change.Set = e.settings(s)
	if e.ID != "" {
		d.change.Set = append(d.change.Set, editID+e.ID)
	}
	if e.Tenant != nil {
		if err := editTenant(d, e.Tenant); err != nil {
			return err
		}
	}
	if e.Catalog != nil && e.For() == "" {
		s.shareOffers(e.Catalog, &d.base.Settings)
	}
	if err := editPrices(d, s, e); err != nil {
		return err
	}
	if err := s.check(); err != nil {
		return err
	}
	if s.Budget > 0 && len(l.health.own) == 0 {
		if err := s.checkBudget(&e); err != nil {
			return err
		}
	}
	if err := cmp.Or(l.drainByName(d, e.Drain), undrain(d, e.Undrain), retire(d, e.RemoveDispatcher), l.editMembers(d, e.vetted)); err != nil {
		return err
	}
	if d.empty() {
		return errors.New("it changes nothing")
	}
	return nil
}

// editVersion writes the parts of an edit that each model has for itself. Its catalog is for the version with the tag.
func (l *leader) editVersion(d *draft, model, tag string, e *Edit) error {
	s := d.editSettings()
	t := d.editTraffic(s.withStream(model))
	if e.DemandQPS != nil {
		t.DemandQPS, t.Auto, s.Pool = *e.DemandQPS, false, nil
		if t.DemandQPS == 0 {
			d.note("demand set to the most that the budget buys")
		} else {
			d.note("demand set to %.0f queries a second", t.DemandQPS)
		}
	}
	if e.Auto {
		t.Auto, s.Pool = true, nil
		d.note("demand set to follow the load")
	}
	if err := l.editFloors(d, t, e); err != nil {
		return err
	}
	if e.Catalog != nil {
		if err := l.replaceCatalog(d, s.withStream(model), tag, *e.Catalog); err != nil {
			return err
		}
		l.followCatalog(d, e.Catalog)
	}
	p := s.poolSettings(s.withStream(model), tag)
	err := declare(d, &p, e.Workload)
	*t = p.Traffic
	return err
}

func editPrices(d *draft, s *Settings, e Edit) error {
	for _, name := range sortedKeys(e.Prices) {
		t, err := s.offerNamed(name)
		if err != nil {
			return err
		}
		s.Catalog.SetPrices(map[string]catalog.Money{t.Offer(): e.Prices[name]})
		d.note("price of %s set to $%.4f an hour", name, e.Prices[name].USD())
	}
	return nil
}

func (l *leader) drainByName(d *draft, name string) error {
	m, ok := d.machine(name)
	if own, known := l.health.own[name]; known && !ok {
		m, ok = Machine{Name: name, Type: own.Type, Own: true}, true
	}
	switch {
	case name == "":
		return nil
	case !ok:
		return fmt.Errorf("there is no machine %q", name)
	case m.leaving():
		return fmt.Errorf("machine %q is draining already", name)
	}
	d.move(m, Draining, "drained by the operator")
	return nil
}

func undrain(d *draft, name string) error {
	switch m, listed := d.machine(name); {
	case name == "":
	case !listed || !m.leaving():
		return fmt.Errorf("no worker named %q is drained", name)
	case !m.Own:
		return fmt.Errorf("machine %q is rented, so it is being released, and will be replaced if it is needed", name)
	default:
		d.remove(m, "of the operator's taken back into service")
	}
	return nil
}

// maxRetired bounds Config.Retired, since pods bring new names without end.
const maxRetired = 64

func retire(d *draft, name string) error {
	if name == "" {
		return nil
	}
	r := d.editMembership()
	i := slices.IndexFunc(r.Dispatchers, func(x config.Dispatcher) bool { return x.Name == name })
	switch {
	case i < 0:
		return fmt.Errorf("there is no dispatcher %q", name)
	case len(r.Dispatchers) == 1:
		return fmt.Errorf("%q is the only dispatcher", name)
	}
	// The last takes its place, so that the other cells keep their positions.
	last := len(r.Dispatchers) - 1
	r.Dispatchers[i] = r.Dispatchers[last]
	r.Dispatchers = r.Dispatchers[:last]
	alternateZones(r.Dispatchers)
	d.change.Retired = append(d.change.Retired[max(0, len(d.change.Retired)+1-maxRetired):], name)
	d.note("dispatcher %s removed", name)
	return nil
}
