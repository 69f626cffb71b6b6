package edits

import (
	"errors"

	"larkspur/internal/control/store"
)

// errUnordered refuses an edit that nothing places in time. It may have been held up on its way, and sent before a change that it would undo.
var errUnordered = errors.New("a change that raises the budget, lets a revoked tenant in again or confirms a restore could undo a later one " +
	`if it were held up, so it must say when it was sent. Give it "base_version", which is the "version" from GET /v1/base, ` +
	`or send the "ticket" from GET /v1/ticket in the header Larkspur-Ticket`)

// CheckOrder refuses an Unordered edit whose draft could undo a cut or a revocation. A cut or a revocation itself is never refused.
func CheckOrder(d *store.Draft, e *Edit) error {
	if e.Unordered && (e.ConfirmRestore || d.LoosensLimits()) {
		return errUnordered
	}
	return nil
}
