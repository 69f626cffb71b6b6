package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larkspur/client"
	"larkspur/internal/base/telemetry"
	"larkspur/lab/long"
)

// Moving a registrar once took a restore, at which every dispatcher exited.
func TestEveryControllerAndRegistrarMovesWhileTheClusterServes(t *testing.T) {
	long.Test(t)
	u := newUser(t)
	u.start("certs").succeed()
	settings := u.path("shop.yaml")
	if err := os.WriteFile(settings, []byte(`{name: shop, catalog: larkspur, budget_usd_per_hour: 5, demand_qps: max,
classes: [{name: rank, share: 1, deadline: 2s, sizes: [[10, 1]]}]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	controllers, registrars := []string{freeAddr(t), freeAddr(t), freeAddr(t)}, []string{freeAddr(t), freeAddr(t), freeAddr(t)}
	firstRegistrars, running := strings.Join(registrars, ","), map[string]*command{}
	startController := func(i int, flag string) {
		running[controllers[i]] = u.start("controller", "--controllers", strings.Join(controllers, ","), fmt.Sprint("--index=", i),
			"--dir", u.path(controllers[i]), "--settings", settings, "--registrars", firstRegistrars, "--always-tls", flag)
		running[controllers[i]].addr("addr")
	}
	startRegistrar := func(i int, flag string) {
		running[registrars[i]] = u.start("registrar", "--listen", registrars[i], "--always-tls", flag)
		running[registrars[i]].addr("addr")
	}
	for i := range 3 {
		startController(i, "--new-cluster")
		startRegistrar(i, "--fresh")
	}
	dispatcher := u.start("dispatcher", "--controllers", strings.Join(controllers, ","))
	dispatcher.awaitText(`"ready"`)
	u.start("worker", "--simulate", "--catalog=larkspur", "--type=mid", "--dispatchers", dispatcher.addr("addr"))
	score := u.scorer(dispatcher.addr("addr"))
	u.need(u.expectError("the first ID", nil, score("first")))
	stopLoad := u.keepScoring(score)

	// The operator only ever knows the first controller, which is removed first, and left running.
	seed := running[controllers[0]]
	operate := func(args ...string) *command { return u.start(append(args, "--admin", seed.addr("admin"))...) }
	if c := operate("members", "add", "registrar", freeAddr(t)); c.exit() == 0 || !strings.Contains(c.stderr.String(), "no registrar answers") {
		t.Errorf("adding a registrar that doesn't run said %s", &c.stderr)
	}
	if c := operate("members", "add", "registrar", strings.Replace(registrars[0], "127.0.0.1", "[::ffff:127.0.0.1]", 1)); c.exit() == 0 ||
		!strings.Contains(c.stderr.String(), "the same registrar") {
		t.Errorf("adding a registrar under a second address said %s", &c.stderr)
	}
	move := func(role string, addrs []string, i int, start func(int, string)) {
		old := addrs[i]
		addrs[i] = freeAddr(t)
		start(i, "--zone=b")
		if i == 1 { // it dies before it is replaced
			running[old].signal(syscall.SIGKILL)
		}
		operate("members", "move", role, old, addrs[i]).succeed()
		if running[old] != seed {
			running[old].signal(syscall.SIGKILL)
		}
	}
	for i := range 3 {
		operate("budget", fmt.Sprint(4-i)).succeed()
		move("controller", controllers, i, startController)
		move("registrar", registrars, i, startRegistrar)
	}
	stopLoad()
	u.expectError("an ID that only the first registrars granted", client.ErrDuplicate, score("first"))
	checkStatus := func() {
		t.Helper()
		var s telemetry.Status
		err := json.Unmarshal([]byte(operate("status", "--json").succeed()), &s)
		isOld := func(c telemetry.ControllerMember) bool { return !slices.Contains(controllers, c.Addr) || c.Zone != "b" }
		isOldRegistrar := func(r telemetry.Registrar) bool { return !slices.Contains(registrars, r.Addr) }
		if err != nil || s.BudgetUSD != 2 || len(s.Controllers)+len(s.Registrars) != 6 ||
			slices.ContainsFunc(s.Controllers, isOld) || slices.ContainsFunc(s.Registrars, isOldRegistrar) {
			t.Errorf("the budget is %v, and the members are %+v and %+v (%v)", s.BudgetUSD, s.Controllers, s.Registrars, err)
		}
	}
	checkStatus()
	t.Log(operate("members").succeed())

	// A restore keeps the new registrars, though every controller's flags still name the first.
	operate("backup", u.path("backup")).succeed()
	for _, addr := range controllers {
		running[addr].signal(syscall.SIGKILL)
		running[addr].exit()
	}
	u.start("restore", "--force", "--dir", u.path(controllers[0]), u.path("backup")).succeed()
	for i := range controllers {
		startController(i, "--zone=b")
	}
	u.await("the restored cluster", func() bool { return operate("versions").exit() == 0 })
	checkStatus()
	u.expectError("a query after the restore", nil, score("after the restore"))
	if dispatcher.ended() {
		t.Errorf("the dispatcher ended, and said %s", &dispatcher.stderr)
	}
}

// scoreID returns a function that sends a query by the Go client.
func (u user) scoreID(c *client.Client, id string) func() error {
	return func() error {
		_, err := c.Score(u.Context(), client.Query{ID: id, Products: []uint64{1}})
		return err
	}
}

// scorer returns scoreID for a new client, once the cluster serves.
func (u user) scorer(dispatcher string) func(id string) func() error {
	c, err := client.Dial(u.Context(), client.Config{Addrs: []string{dispatcher}, Deadline: 2 * time.Second})
	if err != nil {
		u.Fatal(err)
	}
	u.Cleanup(c.Close)
	u.await("the cluster to serve", func() bool { return u.scoreID(c, "")() == nil })
	return func(id string) func() error { return u.scoreID(c, id) }
}

// keepScoring sends queries until it is stopped, and wants a prediction for each.
func (u user) keepScoring(score func(id string) func() error) (stop func()) {
	ctx, cancel := context.WithCancel(u.Context())
	failed := make(chan error, 1)
	go func() {
		defer close(failed)
		for i := 0; ctx.Err() == nil; i++ {
			if isJudged, err := u.judgedError(score(fmt.Sprint("q", i))); isJudged && err != nil {
				failed <- err
				return
			}
		}
	}()
	stop = func() {
		cancel()
		if err := <-failed; err != nil {
			u.Errorf("a query failed: %v", err)
		}
	}
	u.Cleanup(stop)
	return stop
}
