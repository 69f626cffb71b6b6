package gateway_test

import (
	"context"
	"net/http"
	"testing"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/ingress"
	"larkspur/internal/serve/proxy"
	"larkspur/lab/tiny"
)

func TestAGatewayThatLacksTheRegistrarsServesIDsThroughItsPeers(t *testing.T) {
	tenants, web := config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1}}, auth.NewTenantToken()
	tenants[1].IssueSecretly(auth.Hash(web))
	peer := start(t, tiny.Options{Tenants: tenants}).Dispatchers[0]
	loop, err := netloop.New(netloop.Options{Self: node.Peer{Role: node.Dispatcher, Name: "cut off"}})
	if err != nil {
		t.Fatal(err)
	}
	g, err := gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0"})
	if err != nil {
		t.Fatal(err)
	}
	// To it, the registrars' address is that of a node which is none.
	snapshot := &config.Snapshot{Registrars: []string{peer.Addr}, Tenants: tenants, Workload: catalog.Workload{Classes: []catalog.Class{{Deadline: longDeadline}}}}
	stage := ingress.New(loop)
	stage.Use(snapshot)
	g.Serve(loop, gateway.Dispatcher{
		Addr: peer.Addr, Ingress: stage, ConfigSnapshot: func() *config.Snapshot { return snapshot },
		Detour: func() gateway.Backend { return proxy.New(loop, []string{peer.Addr}, "") },
	})
	go func() { _ = loop.Run(context.Background()) }()
	t.Cleanup(tiny.Node{Loop: loop}.Kill)
	t.Cleanup(g.Close)
	rest, _ := g.Addrs()
	for _, token := range []string{"", web} {
		tiny.Eventually(t, "it is answered", func() bool { return pollAs(t, "http://"+rest, "a", token) == 200 })
		if code := askAs(t, http.DefaultClient, "http://"+peer.HTTP, "a", token); code != 409 {
			t.Errorf("with the token %q, a repeat got %d", token, code)
		}
	}
	if g.Ready() {
		t.Error("it is ready, though its peers would do better")
	}
}
