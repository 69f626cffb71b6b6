package admin

import (
	"testing"

	"larkspur/internal/control/edits"
)

func TestTheLeaderIssuesANewTokenOnRequest(t *testing.T) {
	operator, web := startCluster(t).client(), edits.TenantEdit{Name: "web", Add: true}
	first := must(operator.ChangeTenant(t.Context(), Change{Tenant: &TenantChange{TenantEdit: web}}))
	web.Add = false
	next, err := operator.Change(t.Context(), Change{Tenant: &TenantChange{TenantEdit: web, NewToken: true}})
	if err != nil || next.Token == "" || next.Token == first.Token {
		t.Errorf("got %+v, %v", next, err)
	}
}
