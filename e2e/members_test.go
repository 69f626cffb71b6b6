package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"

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
	if err := score("first"); err != nil {
		t.Fatal(err)
	}
	stopLoad := keepScoring(t, score)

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
	if err := score("first"); !errors.Is(err, client.ErrDuplicate) {
		t.Errorf("an ID that only the first registrars granted got %v", err)
	}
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
	if err := score("after the restore"); err != nil || dispatcher.ended() {
		t.Errorf("a query got %v, and the dispatcher said %s", err, &dispatcher.stderr)
	}
}

// scorer returns a function that sends a query with an ID, once the cluster serves.
func (u user) scorer(dispatcher string) func(id string) error {
	c, err := client.Dial(u.Context(), client.Config{Addrs: []string{dispatcher}, Deadline: longDeadline})
	if err != nil {
		u.Fatal(err)
	}
	u.Cleanup(c.Close)
	score := func(id string) error { return u.scoreID(c, id) }
	u.await("the cluster to serve", func() bool { return score("") == nil })
	return score
}

// keepScoring sends queries until it is stopped, and wants a prediction for each.
func keepScoring(t *testing.T, score func(id string) error) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	failed := make(chan error, 1)
	go func() {
		var err error
		for i := 0; err == nil && ctx.Err() == nil; i++ {
			err = score(fmt.Sprint("q", i))
		}
		failed <- err
	}()
	return func() {
		cancel()
		if err := <-failed; err != nil {
			t.Errorf("a query failed: %v", err)
		}
	}
}
