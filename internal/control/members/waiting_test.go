package members_test

import (
	"errors"
	"strings"
	"testing"

	"larkspur/internal/base/catalog"
	"larkspur/internal/control/edits"
)

// Each edit was sent before the cut and the revocation that the old disks lack.
func TestOldDisksTakeNoChangeWithABaseFromBeforeTheirWait(t *testing.T) {
	c := newDisaster(t)
	base := c.saved.Version.Number - 2
	c.putBackDisks()
	c.start("c0", "c1", "c2", "d0")
	c.expectUnconfirmed()
	for _, when := range []string{"during the wait", "after the operator's word"} {
		for _, e := range []edits.Edit{
			{Budget: new(15 * catalog.Dollar)},
			{Budget: new(5 * catalog.Dollar)},
			{Tenant: &edits.TenantEdit{Name: "revoked", TokenHash: strings.Repeat("c", 64)}},
		} {
			e.Base = &base
			if err := c.send(e); !errors.Is(err, edits.ErrConflict) {
				t.Errorf("%s, %+v gave %v", when, e, err)
			}
		}
		c.must(c.send(edits.Edit{ConfirmRestore: true, Base: new(c.saved.Version.Number)}))
	}
}
