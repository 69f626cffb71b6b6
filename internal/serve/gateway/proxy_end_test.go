package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
	"larkspur/internal/serve/gateway"
	"larkspur/internal/serve/proxy"
	"larkspur/internal/serve/registrar"
	"larkspur/lab/known"
	"larkspur/lab/tiny"
)

// inquirer asks a registrar for its account, as a leader does.
type inquirer chan registrar.Account

func (inquirer) Opened(c node.Conn)      { node.SendJSON(c, registrar.KindInquiry, registrar.Inquiry{}) }
func (inquirer) Closed(node.Conn, error) {}

func (i inquirer) Frame(_ node.Conn, kind byte, body []byte) {
	var a registrar.Account
	if kind == registrar.KindAccount && json.Unmarshal(body, &a) == nil {
		i <- a
	}
}

// expectNothingKept waits until the IDs of a silent proxy would show. After a loss of power, no ID is served until each has been heard.
func expectNothingKept(t *testing.T, c *tiny.Cluster) {
	time.Sleep(time.Minute)
	accounts := make(inquirer, 1)
	tiny.StartNode(t, node.Controller, func(env node.Env) {
		env.Dial(c.Dispatchers[0].Role.ConfigSnapshot().Registrars[0], node.Registrar, accounts)
	})
	if kept := (<-accounts).Kept; kept.Silent > 0 || kept.IDs > 0 {
		t.Errorf("a registrar keeps %d IDs for %d silent proxies", kept.IDs, kept.Silent)
	}
}

// tokenShower shows tokens after the handshake, since a virtual network has no TLS.
type tokenShower struct {
	node.Env
	own *auth.Credentials
}

func (e tokenShower) Credentials() *auth.Credentials { return e.own }

func (e tokenShower) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return e.DialAs(e.own, addr, role, h)
}

func (e tokenShower) DialAs(as *auth.Credentials, addr string, role node.Role, h node.Handler) node.Conn {
	return e.Env.Dial(addr, role, showsToken{h, as.Token()})
}

type showsToken struct {
	node.Handler
	token string
}

func (h showsToken) Opened(c node.Conn) {
	if h.token != "" {
		wire.SendToken(c, h.token)
	}
	h.Handler.Opened(c)
}

// startProxy returns the URL and the node of a ready proxy with that token of its own, and a function that stops it in good order.
func startProxy(t *testing.T, c *tiny.Cluster, token string) (url string, n tiny.Node, stop func()) {
	var g *gateway.Gateway
	var backend *proxy.Backend
	n = tiny.StartNode(t, node.Client, func(env node.Env) {
		var err error
		g, err = gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", Process: tiny.ProcessOf(env)})
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(g.Close)
		backend = proxy.New(tokenShower{env, new(auth.Credentials).WithToken(token)}, []string{c.Dispatchers[0].Addr}, "")
		backend.ClosesLast = true
		g.ServeBackend(env, backend, gateway.Hooks{})
	})
	tiny.Eventually(t, "the proxy is ready", g.Ready)
	rest, _ := g.Addrs()
	return "http://" + rest, n, func() {
		n.Post(backend.Close)
		time.Sleep(time.Second)
		n.Kill()
	}
}

func TestAProxyThatStopsInGoodOrderLeavesNoIDsBehind(t *testing.T) {
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{BatchTime: 100 * time.Millisecond})
		c.Dispatchers[1].Kill()
		url, _, stop := startProxy(t, c, "")
		ask := func(id string, deadline time.Duration) {
			if code, text := fetchOnce(t, http.DefaultClient, url+inferPath, body(id, deadline)); code != http.StatusOK {
				t.Errorf("got %d %s", code, text)
			}
		}
		var callers sync.WaitGroup
		for i := range 20 { // two deadlines at once take a side connection
			callers.Go(func() { ask(fmt.Sprint("mixed", i), []time.Duration{time.Second, 5 * time.Second}[i%2]) })
		}
		callers.Wait()
		time.Sleep(30 * time.Second) // in which it is closed as unused
		ask("last", time.Second)
		stop()
		expectNothingKept(t, c)
	})
}

func TestATokenThatEndsLeavesNoIDsOfItsProxyBehind(t *testing.T) {
	cases := map[string]func(*testing.T){}
	for _, whose := range []string{"a caller's", "the proxy's own"} {
		for _, end := range []string{"replaced", "revoked"} {
			cases[whose+" is "+end] = func(t *testing.T) {
				web, list := auth.NewTenantToken(), config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1}}
				list[1].IssueSecretly(auth.Hash(web))
				c := start(t, tiny.Options{Tenants: list})
				url, _, _ := startProxy(t, c, map[string]string{"the proxy's own": web}[whose])
				if code := pollAs(t, url, "before", web); code != http.StatusOK {
					t.Fatalf("got %d", code)
				}
				later := slices.Clone(list)
				later[1].IssueSecretly(auth.Hash(auth.NewTenantToken()))
				if end == "revoked" {
					later = later[:1]
				}
				c.SetTenants(later)
				time.Sleep(10 * time.Millisecond)
				if code := pollAs(t, url, "after", web); code != http.StatusUnauthorized {
					t.Errorf("afterwards it gets %d", code)
				}
				expectNothingKept(t, c)
			}
		}
	}
	eachInVirtualTime(t, cases)
}

func TestKnownIssueAProxyThatIsPausedAsItsTokenEndsLeavesNoIDsBehind(t *testing.T) {
	known.Issue(t, "once it wakes, no dispatcher lets it say that it is done")
	inVirtualTime(t, func(t *testing.T) {
		web, list := auth.NewTenantToken(), config.Tenants{{Name: config.DefaultTenant, Weight: 1}, {Name: "web", Weight: 1}}
		list[1].IssueSecretly(auth.Hash(web))
		c := start(t, tiny.Options{Tenants: list})
		url, n, _ := startProxy(t, c, "")
		pollAs(t, url, "before", web)
		thaw := n.Freeze(t)
		c.SetTenants(list[:1])
		time.Sleep(20 * time.Second)
		thaw()
		expectNothingKept(t, c)
	})
}
