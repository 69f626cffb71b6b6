package gateway_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"larkspur/internal/base/node"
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

// After a loss of power, the registrars serve no ID until each silent proxy has been heard.
func TestKnownIssueAProxyThatStopsInGoodOrderLeavesNoIDsBehind(t *testing.T) {
	known.Issue(t, "once a side connection to a dispatcher has closed, the proxy tells that dispatcher nothing of its end")
	inVirtualTime(t, func(t *testing.T) {
		c := start(t, tiny.Options{BatchTime: 100 * time.Millisecond})
		c.Dispatchers[1].Kill()
		var g *gateway.Gateway
		var backend *proxy.Backend
		n := tiny.StartNode(t, node.Client, func(env node.Env) {
			var err error
			g, err = gateway.Listen(gateway.Options{HTTP: "127.0.0.1:0", Process: tiny.ProcessOf(env)})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(g.Close)
			backend = proxy.New(env, []string{c.Dispatchers[0].Addr}, "")
			g.ServeBackend(env, backend, gateway.Hooks{})
		})
		tiny.Eventually(t, "the proxy is ready", g.Ready)
		rest, _ := g.Addrs()
		ask := func(id string, deadline time.Duration) {
			if code, text := fetchOnce(t, http.DefaultClient, "http://"+rest+inferPath, body(id, deadline)); code != http.StatusOK {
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
		backend.ClosesLast = true
		n.Post(backend.Close)
		time.Sleep(time.Second)
		n.Kill()
		time.Sleep(time.Minute)

		accounts := make(inquirer, 1)
		tiny.StartNode(t, node.Controller, func(env node.Env) {
			env.Dial(c.Dispatchers[0].Role.ConfigSnapshot().Registrars[0], node.Registrar, accounts)
		})
		if kept := (<-accounts).Kept; kept.Silent > 0 || kept.IDs > 0 {
			t.Errorf("a minute after the stop, a registrar keeps %d IDs for %d silent proxies", kept.IDs, kept.Silent)
		}
	})
}
