package edits

import (
	"errors"
	"slices"
	"strings"

	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// An Unordered edit may have been held up on its way, and sent before a change that it would undo. So the leader saves one only if it
// cuts the budget, revokes a tenant, or adds one that the cluster has never had. After a restore, such a cut yields to any lower one
// that turns up (limits.Budget.Undated).

const mustSayWhen = `so it must say when it was sent. Give it "base_version", which is the "version" from GET /v1/base, ` +
	`or send the "ticket" from GET /v1/ticket in the header Larkspur-Ticket`

var (
	errUnordered   = errors.New("this change could undo a later one if it were held up, " + mustSayWhen)
	errUnconfirmed = errors.New("the controllers' state has yet to be confirmed (see 'larkspur status'). Until then, any change but a budget cut " +
		"or a revocation could undo one that they have yet to hear of, " + mustSayWhen)
)

// checkOrder refuses an Unordered edit whose draft could undo another.
func (ed Editor) checkOrder(d *store.Draft, e *Edit) error {
	switch {
	case !e.Unordered, setsOnly(d):
		return nil
	case ed.saved.Unconfirmed():
		return errUnconfirmed
	case e.Tenant != nil && e.Tenant.Add && setsOnly(d, store.TenantSetting+e.Tenant.Name):
		return nil
	}
	return errUnordered
}

// setsOnly reports whether a draft sets nothing but those settings, beside cutting the budget and revoking tenants.
// It is false for any draft that raises the budget or lets a revoked tenant in.
func setsOnly(d *store.Draft, settings ...string) bool {
	return !d.LoosensLimits() && !slices.ContainsFunc(d.Change.Set, func(name string) bool {
		return !d.Tightens(name) && !strings.HasPrefix(name, store.EditID) && !slices.Contains(settings, name)
	})
}

// mayBeOld reports whether the edit's budget may have been written long before it arrived. So it may in a file, whenever that is
// sent, unless the operator names the field with --overwrite.
func (e *Edit) mayBeOld() bool {
	return e.Unordered || (e.Apply != nil && !manifest.Covers(e.Apply.Overwrite, budgetField))
}
