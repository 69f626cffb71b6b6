package admin

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
	"larkspur/internal/control/consensus"
	"larkspur/internal/control/controller"
	"larkspur/internal/control/edits"
	"larkspur/lab/virtual"
)

func TestAChangeThatWasHeldUpUndoesNoCutOrRevocation(t *testing.T) {
	world := virtual.NewWorld(1)
	s := must(NewService(world.Start(node.Peer{Role: node.Controller, Name: "c"}), controller.Options{
		Consensus: consensus.Options{Peers: []string{"c"}, Disk: new(consensus.MemoryDisk), NewCluster: true}, Initial: firstSettings(),
	}))
	world.RunFor(10 * time.Second)
	ask := func(q request) (r reply) {
		s.pass(q, func(got reply) { r = got })
		world.RunFor(10 * time.Second)
		return r
	}
	expect := func(what string, code int, q request) {
		t.Helper()
		q.Path = changesPath
		got := &Error{Code: http.StatusOK}
		if r := ask(q); r.Value == nil {
			got = r.Error
		}
		if got.Code != code || (code == http.StatusBadRequest && !strings.Contains(got.Message, "base_version")) {
			t.Errorf("%s got %d, and not %d: %s", what, got.Code, code, got.Message)
		}
	}
	newTicket := func() string {
		var got ticket
		must(0, json.Unmarshal(ask(request{Path: ticketPath}).Value, &got))
		return got.Ticket
	}
	raise, add := Change{BudgetUSD: new(9.0)}, Change{Tenant: &TenantChange{TenantEdit: edits.TenantEdit{Name: "web", Add: true}}}
	expect("a new tenant", http.StatusOK, request{Change: add})
	early := [2]string{newTicket(), newTicket()}
	expect("a cut", http.StatusOK, request{Change: Change{BudgetUSD: new(3.0)}})
	expect("a revocation", http.StatusOK, request{Change: Change{Tenant: &TenantChange{TenantEdit: edits.TenantEdit{Name: "web", Revoke: true}}}})
	for i, change := range []Change{raise, add} {
		expect("one with no base or ticket", http.StatusBadRequest, request{Change: change})
		expect("one with an earlier ticket", http.StatusConflict, request{Change: change, Ticket: early[i]})
		expect("a retry with a new ticket", http.StatusBadRequest, request{Change: change, Ticket: newTicket(), Resent: true})
	}
	for _, text := range []string{
		`{"price": {"type": "box", "usd_per_hour": 0.5}}`, `{"demand_qps": 5}`,
		`{"in_time_target": 0.995}`, `{"budget_usd_per_hour": 2, "demand_qps": 5}`,
	} {
		var change Change
		must(0, json.Unmarshal([]byte(text), &change))
		expect(text, http.StatusBadRequest, request{Change: change})
	}
	expect("a restore's confirmation", http.StatusBadRequest, request{Change: Change{ConfirmRestore: true}})
	expect("a dry run", http.StatusOK, request{Change: Change{BudgetUSD: new(9.0), DryRun: true}})
	if got := s.Config().Settings; got.Budget != 3*catalog.Dollar || len(got.Tenants) > 0 {
		t.Fatalf("the budget is $%v, and the tenants are %+v", got.Budget.USD(), got.Tenants)
	}
	expect("a raise with a new ticket", http.StatusOK, request{Change: raise, Ticket: newTicket()})
	add.BaseVersion = new(s.Config().Version.Number)
	expect("a return with its base", http.StatusOK, request{Change: add})
}
