package edits

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"larkspur/internal/control/manifest"
	"larkspur/internal/control/store"
)

// An Unordered edit may have been held up on its way, and sent before a change that it would undo. So the leader saves one only if it
// can see that the edit undoes no cut or revocation. An unconfirmed restore can't see that, since it has yet to hear of the later
// changes. It takes only cuts and revocations, and such a cut yields to any lower one that turns up (limits.Budget.Undated).

const mustSayWhen = `so it must say when it was sent. Give it "base_version", which is the "version" from GET /v1/base, ` +
	`or send the "ticket" from GET /v1/ticket in the header Larkspur-Ticket`

var (
	errLoosens = errors.New("a change that raises the budget, lets a revoked tenant in again or confirms a restore could undo a later one " +
		"if it were held up, " + mustSayWhen)
	errUnconfirmed = fmt.Errorf("the controllers' state has yet to be confirmed (see 'larkspur status'). Until then, any change but a budget cut "+
		"or a revocation could undo one that they have yet to hear of, %s", mustSayWhen)
)

// checkOrder refuses an Unordered edit whose draft could undo a cut or a revocation. A cut or a revocation itself is never refused.
func (ed Editor) checkOrder(d *store.Draft, e *Edit) error {
	switch {
	case !e.Unordered:
	case e.ConfirmRestore || d.LoosensLimits():
		return errLoosens
	case ed.saved.Unconfirmed() && !e.onlyTightens(d):
		return errUnconfirmed
	}
	return nil
}

// onlyTightens reports whether an edit that raises no budget sets nothing but the budget and a revocation.
func (e *Edit) onlyTightens(d *store.Draft) bool {
	return !slices.ContainsFunc(d.Change.Set, func(name string) bool {
		revokes := e.Tenant != nil && e.Tenant.Revoke && name == store.TenantSetting+e.Tenant.Name
		return !revokes && name != store.BudgetSetting && !strings.HasPrefix(name, store.EditID)
	})
}

// mayBeOld reports whether the edit's budget may have been written long before it arrived. So it may in a file, whenever that is
// sent, unless the operator names the field with --overwrite.
func (e *Edit) mayBeOld() bool {
	return e.Unordered || (e.Apply != nil && !manifest.Covers(e.Apply.Overwrite, budgetField))
}
