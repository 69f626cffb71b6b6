package admin

import (
	"errors"
	"fmt"
	"net/http"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
)

// maxUSD bounds a budget, well inside what catalog.Money holds.
const maxUSD = 1e9

func (s *Service) change(q request, done func(reply)) {
	c := q.Change
	token := c.issue()
	if c.DryRun {
		token = ""
	}
	edit, err := c.Edit()
	if err != nil {
		done(s.failure(fmt.Errorf("%w: %w", edits.ErrInvalid, err)))
		return
	}
	edit.ID, edit.Resent = c.id(), q.Resent
	issuedIn, release, err := s.ticketsNow().take(q.Ticket)
	if err != nil {
		done(s.failure(err))
		return
	}
	// A caller gets its ticket just before it sends, so that dates a first try as a base does. A retry's is later than the change.
	if edit.Base == nil && !q.TicketAdded && !q.Resent {
		edit.Base = &issuedIn
	}
	edit.Unordered = edit.Base == nil && !c.DryRun
	if err := checkWord(&edit, c.DryRun); err != nil {
		release()
		done(s.failure(err))
		return
	}
	if edit.Members == nil { // which is vetted first. Any other is queued at once, and a list of versions waits for the queue
		release()
	}
	before := Pool{Limits: brief(s.Config().Version).Limits, Pool: map[string]int{}}
	for _, t := range s.types(nil) {
		if t.Machines > 0 {
			before.Pool[t.Name] = t.Machines
		}
	}
	s.Command(edit, c.DryRun, func(o edits.Outcome, err error) {
		release()
		if err != nil && !errors.Is(err, controller.ErrUnwitnessed) {
			done(s.failure(err))
			return
		}
		limits := telemetry.Limits{RatedQPS: o.Plan.RatedQPS, BudgetUSD: o.Version.Budget.USD(), CommittedUSD: o.Plan.Price.USD()}
		repeat := o.Report != nil && o.Report.Repeat
		result := Result{
			Saved: !c.DryRun && !repeat, Fields: o.Report, Version: brief(o.Version), Before: before, After: Pool{limits, o.Plan.Pool},
			Token: token, Short: o.Plan.Short, NoCloud: s.noCloud, CutPending: !c.DryRun && s.CutPending(),
		}
		if err != nil {
			done(reply{Error: &Error{Code: http.StatusFailedDependency, Message: err.Error(), Result: &result}})
			return
		}
		done(value(result))
	})
}

// Edit checks what must be checked before the change is put in the controller's units.
func (c *Change) Edit() (edits.Edit, error) {
	if c.Apply != nil {
		return c.applyEdit()
	}
	e := edits.Edit{
		Base: c.BaseVersion, DemandQPS: c.DemandQPS, Auto: c.AutoDemand, InTime: c.InTimeTarget, Protocol: c.Protocol,
		Drain: c.Drain, Undrain: c.Undrain, RemoveDispatcher: c.RemoveDispatcher, Floor: c.Floor, RemoveFloor: c.RemoveFloor,
		Model: c.Model, Rollback: c.Rollback, Retire: c.Retire, InsureZone: c.InsureZone, Members: c.Members,
		ConfirmRestore: c.ConfirmRestore, AcceptConfig: c.AcceptConfig,
	}
	if err := c.Rollout.edit(&e); err != nil {
		return e, err
	}
	if err := c.Workload.edit(&e); err != nil {
		return e, err
	}
	if err := c.Tenant.edit(&e); err != nil {
		return e, err
	}
	if usd := c.BudgetUSD; usd != nil {
		if *usd < 0 || *usd > maxUSD {
			return e, fmt.Errorf("the budget must be from $0 to $%.0f an hour, not %v", maxUSD, *usd)
		}
		e.Budget = new(catalog.FromUSD(*usd))
	}
	if p := c.Price; p != nil {
		price := catalog.FromUSD(p.USD)
		if p.USD > catalog.MaxPriceUSD || price <= 0 {
			return e, fmt.Errorf("a price must be from $%f to $%.0f an hour, not %v", catalog.Money(1).USD(), float64(catalog.MaxPriceUSD), p.USD)
		}
		e.Prices = map[string]catalog.Money{p.Type: price}
	}
	var err error
	if c.Catalog != "" {
		e.Catalog, err = catalog.Parse("the catalog", []byte(c.Catalog))
	}
	return e, err
}
