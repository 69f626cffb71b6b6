package e2e

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/lab/check"
)

// releaseEnv names a binary of the last release. `.ci/run upgrade` builds one.
const releaseEnv = "LARKSPUR_RELEASE"

// member is one node of a cluster that is restarted on another binary.
type member struct {
	*command
	args  []string
	await func(*command)
}

func (m *member) stop() {
	m.signal(syscall.SIGTERM)
	m.exit()
}

// The changelog's upgrade and its way back, with the real old binary, while each ID is sent to both dispatchers.
func TestTheLastReleaseIsUpgradedUnderLoadAndGoneBackTo(t *testing.T) {
	u := newUser(t)
	old := u
	old.release = os.Getenv(releaseEnv)
	if old.release == "" {
		t.Skipf("set %s to a binary of the last release", releaseEnv)
	}
	old.start("certs").succeed()
	settings := u.path("shop.yaml")
	if err := os.WriteFile(settings, []byte(`{name: shop, catalog: larkspur, budget_usd_per_hour: 5, demand_qps: max,
classes: [{name: rank, share: 1, deadline: 2s, sizes: [[10, 1]]}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	// Each port must be free again after a restart, so the cluster has a loopback address of its own.
	host, port := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250)), 17000
	addrs := func(n int) (list []string) {
		for range n {
			port++
			list = append(list, fmt.Sprint(host, ":", port))
		}
		return list
	}
	peers, admins, registrars, dispatchers, gateways := addrs(3), addrs(3), addrs(3), addrs(2), addrs(2)
	healthy := func(url string) func(*command) {
		return func(c *command) {
			c.await(url, func() bool {
				code, _ := statusAndText(http.Get(url)) //nolint:bodyclose // statusAndText closes it
				return code == http.StatusOK
			})
		}
	}
	operator := "--admin=" + strings.Join(admins, ",")
	var members []*member // in the order of the upgrade
	add := func(await func(*command), args ...string) {
		members = append(members, &member{args: args, await: await})
	}
	for i := range peers {
		add(healthy("http://"+admins[i]+"/healthz"), "controller", "--controllers", strings.Join(peers, ","), fmt.Sprint("--index=", i),
			"--dir", u.path(fmt.Sprint("log", i)), "--admin", admins[i], "--settings", settings, "--registrars", strings.Join(registrars, ","))
	}
	for _, addr := range registrars {
		add(func(c *command) { c.awaitText(`{"voting":true}`) }, "registrar", "--listen", addr)
	}
	for i := range dispatchers {
		add(healthy("http://"+gateways[i]+"/v2/health/ready"), "dispatcher", fmt.Sprint("--name=d", i), "--controllers", strings.Join(peers, ","),
			"--listen", dispatchers[i], "--http", gateways[i])
	}
	for _, name := range []string{"worker-a", "worker-b"} {
		serves := func(c *command) {
			c.await(name+" to serve", func() bool {
				workers := c.start("workers", name, operator)
				return workers.exit() == 0 && strings.Contains(workers.stdout.String(), "serving")
			})
		}
		add(serves, "worker", "--name", name, "--simulate", "--catalog=larkspur", "--type=small", "--dispatchers", strings.Join(dispatchers, ","))
	}
	startAll := func(by user, controllerFlags ...string) {
		for _, m := range members {
			if m.args[0] == "controller" {
				m.command = by.start(slices.Concat(m.args, controllerFlags)...)
			} else {
				m.command = by.start(m.args...)
			}
		}
		for _, m := range members {
			m.await(m.command)
		}
	}
	startAll(old, "--new-cluster")
	token := decoded[admin.Result](old, "tenant", "add", "web", operator).Token
	revoked := decoded[admin.Result](old, "tenant", "add", "gone", operator).Token
	old.start("tenant", "revoke", "gone", operator).succeed()
	old.start("budget", "4", operator).succeed()
	holds := func(by user, budget float64) {
		t.Helper()
		for _, gateway := range gateways {
			u.await("the tenant to be served", func() bool { return postAs(u, gateway, token, "") == http.StatusOK })
			if code := postAs(u, gateway, revoked, ""); code != http.StatusUnauthorized {
				t.Errorf("a revoked token got status %d", code)
			}
		}
		if got := decoded[telemetry.Status](by, "status", operator).BudgetUSD; got != budget {
			t.Errorf("the budget is $%v, want $%v", got, budget)
		}
	}
	holds(old, 4)

	load := sendTwice(u, gateways, "", token)
	for _, m := range members {
		m.stop()
		m.command = u.start(m.args...)
		m.await(m.command)
		load.awaitPredictions(50)
	}
	load.stop()
	holds(u, 4)
	if versions := u.start("versions", operator).succeed(); !strings.Contains(versions, "every controller reads format") {
		t.Errorf("the upgrade saved no new format:\n%s", versions)
	}

	u.start("budget", "3", operator).succeed()
	u.start("backup", "--format=4", u.path("backup"), operator).succeed()
	for _, m := range members {
		m.signal(syscall.SIGKILL)
		m.exit()
	}
	for i := range peers {
		if err := os.RemoveAll(u.path(fmt.Sprint("log", i))); err != nil {
			t.Fatal(err)
		}
	}
	old.start("restore", u.path("backup"), "--dir", u.path("log0")).succeed()
	startAll(old)
	holds(old, 3)
}

// doubleLoad sends each ID to every gateway, and fails the test if more than one responds.
type doubleLoad struct {
	user
	predictions atomic.Int64
	stop        func()
}

func sendTwice(u user, gateways []string, tokens ...string) *doubleLoad {
	ctx, cancel := context.WithCancel(u.Context())
	var running sync.WaitGroup
	l := &doubleLoad{user: u, stop: func() { cancel(); running.Wait() }}
	u.Cleanup(l.stop)
	running.Go(func() {
		for n := 0; ctx.Err() == nil; n++ {
			running.Go(func() { l.send(gateways, tokens[n%len(tokens)], n) })
			time.Sleep(20 * time.Millisecond)
		}
	})
	return l
}

func (l *doubleLoad) send(gateways []string, token string, n int) {
	body := fmt.Sprintf(`{"id": "q%d", "parameters": {"timeout": 2000000}, %s`, n, smallQuery[1:])
	var attempts sync.WaitGroup
	var responses atomic.Int32
	began, slowest := time.Now(), make([]time.Duration, len(gateways))
	for i := range gateways {
		attempts.Go(func() {
			time.Sleep(time.Duration(i*(n%3)) * 700 * time.Millisecond)
			r, _ := http.NewRequest(http.MethodPost, "http://"+gateways[(n/3+i)%len(gateways)]+"/v2/models/ranker/infer", strings.NewReader(body))
			r.Header.Set("Authorization", "Bearer "+token)
			code, text := statusAndText(http.DefaultClient.Do(r)) //nolint:bodyclose // statusAndText closes it
			slowest[i] = time.Since(began)
			switch code {
			case http.StatusOK:
				l.predictions.Add(1)
				responses.Add(1)
			case http.StatusTooManyRequests, http.StatusGatewayTimeout:
				responses.Add(1)
			case 0, http.StatusConflict, http.StatusServiceUnavailable:
			default:
				l.Errorf("ID q%d got status %d: %s", n, code, text)
			}
		})
	}
	// A host that stalled may have sent the second attempt after the ID could be used again.
	attempts.Wait()
	if responses.Load() > 1 && slices.Max(slowest) <= check.IDWindow {
		l.Errorf("ID q%d got %d responses", n, responses.Load())
	}
}

func (l *doubleLoad) awaitPredictions(n int64) {
	l.Helper()
	n += l.predictions.Load()
	l.await("predictions", func() bool { return l.predictions.Load() >= n })
}
