package ingress

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/lab/known"
	"larkspur/lab/virtual"
)

type revokedAsker struct{ asker }

func (*revokedAsker) Tenant() (*config.Tenant, bool) {
	return &config.Tenant{Name: config.DefaultTenant, Revoked: true}, true
}

func TestKnownIssueARevokedCallerIsNotReportedToTheRegistrarsAsAProxy(t *testing.T) {
	known.Issue(t, "only queries and reservations look at the revocation")
	n := virtual.NewWorld(1).Start(node.Peer{Role: node.Dispatcher})
	s, caller := New(n), new(revokedAsker)
	s.Use(&config.Snapshot{Registrars: []string{"127.0.0.1:7200"}})
	var c Conn
	c.Open(s, caller, caller)
	(&wire.Proxy{Run: 1}).Send(caller)
	if err := c.Frame(n.Now(), wire.KindProxy, caller.body, nil); err == nil && c.proxy != nil {
		t.Error("it is taken for a proxy")
	}
}
