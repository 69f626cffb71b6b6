package e2e

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"larkspur/client"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
)

// releaseEnv names a binary of the last release. `.ci/run upgrade` builds one.
const releaseEnv = "LARKSPUR_RELEASE"

// withoutIDFolders are the releases whose registrars read no IDs from a disk, by the names that `.ci/run upgrade` gives their binaries.
var withoutIDFolders = []string{"6f59a2f6", "970dbd39"}

// member is one node of a cluster that is restarted on another binary.
type member struct {
	*command
	args  []string
	await func(*command)
}

// The changelog's upgrade and its way back, with the real old binary.
func TestTheLastReleaseIsUpgradedByARestartAndGoneBackToByABackup(t *testing.T) {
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
	var members []*member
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

	old.start("backup", u.path("backup"), operator).succeed()
	// The release that brought export also remembers its settings file, and has its registrars keep cuts in their folders.
	hasExport := old.start("export", operator).exit() == 0
	stopAll := func() {
		for _, m := range members {
			m.signal(syscall.SIGTERM)
		}
		for _, m := range members {
			m.exit()
		}
	}
	refuses := func(stranger user, name string) {
		t.Helper()
		c := stranger.start("dispatcher", "--name", name, "--controllers", strings.Join(peers, ","), "--listen", addrs(1)[0])
		const reason = "the peer speaks protocol version"
		c.await("the controller's word on the protocol", func() bool { return strings.Contains(members[0].stderr.String(), reason) })
		if stranger.release == "" { // the last release's dispatcher doesn't say why
			c.await("the dispatcher's", func() bool { return strings.Contains(c.stderr.String(), reason) })
		}
		c.signal(syscall.SIGKILL)
		c.exit()
	}
	refuses(u, "new")

	stopAll()
	startAll(u)
	holds(u, 4)
	refuses(old, "old")
	if got := decoded[telemetry.Status](u, "status", operator).Dispatchers; len(got) != len(dispatchers) {
		t.Errorf("the dispatchers are %+v", got)
	}
	if hasExport {
		u.expectExit(0, "Nothing to change", "apply", settings, operator)
	} else {
		u.expectExit(3, "the cluster has 4, and this file has 5: no file has been applied yet", "apply", settings, operator)
	}
	holds(u, 4)
	export := u.start("export", operator).succeed()
	u.expectExit(3, "it has been revoked", "apply", u.writeFile("gone.yaml", strings.Replace(export, "name: web", "name: gone", 1)), operator)
	u.expectExit(0, "a file applied", "apply", u.writeFile("export.yaml", export), operator)
	holds(u, 4)
	u.start("budget", "3", operator).succeed()
	// An ID is answered once the registrars vote. It returns the one that was.
	answered := func(newID func() string) (id string) {
		u.await("an ID to be answered", func() bool {
			id = newID()
			return postAs(u, gateways[0], token, id) == http.StatusOK
		})
		return id
	}
	plainID := func() string { return fmt.Sprint("q", rand.Uint64()) }
	used := []string{answered(plainID), answered(client.NewID)}

	stopAll()
	if c := old.start(members[0].args...); c.exit() == 0 || !strings.Contains(c.stderr.String(), "format") {
		t.Errorf("on an upgraded folder, the last release said %q", c.stderr.String())
	}
	for i := range peers {
		if err := os.RemoveAll(u.path(fmt.Sprint("log", i))); err != nil {
			t.Fatal(err)
		}
	}
	old.start("restore", u.path("backup"), "--dir", u.path("log0")).succeed()
	startAll(old)
	if hasExport {
		holds(old, 3)
	} else {
		holds(old, 4) // so the later cut has to be made again
	}
	if slices.Contains(withoutIDFolders, path.Base(old.release)) {
		return
	}
	answered(plainID)
	for _, id := range used {
		code := 0
		u.await("a verdict on "+id, func() bool {
			code = postAs(u, gateways[0], token, id)
			return code != http.StatusServiceUnavailable
		})
		if code != http.StatusConflict {
			t.Errorf("after going back, %s got status %d", id, code)
		}
	}
}
