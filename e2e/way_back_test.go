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

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/telemetry"
	"larkspur/internal/control/admin"
	"larkspur/lab/cloud"
)

const (
	busyCatalog = `{name: shop, types: [{name: small, usd_per_hour: 0.1, boot: 1s, curve: [[10, 2], [100, 8], [1000, 70]]}]}`
	busyShop    = `{name: shop, catalog: catalog.yaml, budget_usd_per_hour: 0.6, demand_qps: max, controllers: 1, dispatchers: 1,
classes: [{name: rank, share: 1, deadline: 2s, sizes: [[10, 1]]}]}`
)

// wayBack is a renting cluster whose nodes keep their addresses and folders on any binary.
type wayBack struct {
	user
	args                  map[string][]string // by name
	running               map[string]*command
	admin, gateway, cloud string
}

var wayBackRegistrars = []string{"r0", "r1", "r2"}

func newWayBack(u user) *wayBack {
	host := fmt.Sprintf("127.%d.%d.1", 1+rand.IntN(250), rand.IntN(250))
	at := func(i int) string { return fmt.Sprint(host, ":", 17000+i) }
	u.write("catalog.yaml", busyCatalog)
	w, settings := &wayBack{user: u, running: map[string]*command{}, admin: "--admin=" + at(1), gateway: at(2), cloud: "--cloud=" + at(3)}, u.write("shop.yaml", busyShop)
	w.args = map[string][]string{
		"cloud":      {"cloud", "--listen", at(3), "--dir", u.path("ledger"), "--scenario", settings},
		"host":       {"host", w.cloud},
		"dispatcher": {"dispatcher", "--name=d0", "--controllers", at(0), "--listen", at(4), "--http", w.gateway},
		"controller": {"controller", "--controllers", at(0), "--index=0", "--dir", u.path("log"), w.admin, "--settings", settings, "--registrars", strings.Join([]string{at(5), at(6), at(7)}, ",")},
	}
	for i, name := range wayBackRegistrars {
		w.args[name] = []string{"registrar", "--listen", at(5 + i)}
	}
	return w
}

func (w *wayBack) run(by user, name string, flags ...string) *command {
	w.running[name] = by.start(slices.Concat(w.args[name], flags)...)
	return w.running[name]
}

// runRegistrars returns once each listens.
func (w *wayBack) runRegistrars(by user) {
	for _, name := range wayBackRegistrars {
		w.run(by, name).addr("addr")
	}
}

// runRest starts all but the registrars, and returns once the gateway listens.
func (w *wayBack) runRest(by user, controllerFlags ...string) {
	w.run(by, "cloud")
	w.run(by, "host")
	w.run(by, "controller", append(controllerFlags, w.cloud)...)
	w.run(by, "dispatcher")
	w.await("the gateway", func() bool {
		code, _ := statusAndText(http.Get("http://" + w.gateway + "/v2/health/live")) //nolint:bodyclose // statusAndText closes it
		return code == http.StatusOK
	})
}

func (w *wayBack) stopAll() {
	for _, c := range w.running {
		c.signal(syscall.SIGTERM)
	}
	for _, c := range w.running {
		c.exit()
	}
	clear(w.running)
}

// bill returns the ledger's rate, its length, and the highest rate that any rent after its first so many entries has led to.
func (w *wayBack) bill(after int) (rate catalog.Money, entries int, highest catalog.Money) {
	ledger, _ := cloud.ReadLedger(w.path("ledger")) // which is empty until the cloud has started
	for i, e := range ledger {
		switch e.Event {
		case cloud.Released, cloud.Reclaimed:
			rate -= e.Price
		case cloud.Rented:
			rate += e.Price
			if i >= after {
				highest = max(highest, rate)
			}
		default:
		}
	}
	return rate, len(ledger), highest
}

// The changelog's "Going back", step by step, after a cut and a revocation that the backup lacks.
func TestTheWayBackToTheLastReleaseUndoesNoCutOrRevocation(t *testing.T) {
	u := newUser(t)
	old := u
	old.release = os.Getenv(releaseEnv)
	if old.release == "" {
		t.Skipf("set %s to a binary of the last release", releaseEnv)
	}
	old.start("certs").succeed()
	w, cut := newWayBack(u), catalog.FromUSD(0.3)
	awaitLeader := func(by user) { u.await("a leader", func() bool { return by.start("versions", w.admin).exit() == 0 }) }
	awaitRate := func(want catalog.Money) {
		u.await(fmt.Sprint("a bill of ", want), func() bool { rate, _, _ := w.bill(0); return rate == want })
	}
	w.runRegistrars(old)
	w.runRest(old, "--new-cluster")
	awaitLeader(old)
	kept, revoked := decoded[admin.Result](old, "tenant", "add", "kept", w.admin).Token, decoded[admin.Result](old, "tenant", "add", "web", w.admin).Token
	awaitRate(2 * cut)
	old.start("backup", u.path("backup"), w.admin).succeed()

	w.stopAll()
	w.runRegistrars(u)
	w.runRest(u, "--simulate")
	u.await("the upgrade", func() bool { return postAs(u, w.gateway, revoked, "") == http.StatusOK })
	repeat := func(by user) {
		by.start("budget", "0.3", w.admin).succeed()
		by.start("tenant", "revoke", "web", w.admin).succeed()
	}
	repeat(u)
	awaitRate(cut)

	w.stopAll() // step 1
	_, entries, _ := w.bill(0)
	if err := os.RemoveAll(u.path("log")); err != nil { // step 2
		t.Fatal(err)
	}
	old.start("restore", u.path("backup"), "--dir", u.path("log")).succeed()
	w.runRegistrars(old)                                           // step 3
	if slices.Contains(withoutIDFolders, path.Base(old.release)) { // step 4
		w.run(old, "controller")
		awaitLeader(old)
		repeat(old)
		w.running["controller"].signal(syscall.SIGTERM)
		w.running["controller"].exit()
	}
	w.runRest(old) // step 5

	u.await("a full pool that serves", func() bool {
		if postAs(u, w.gateway, revoked, "") == http.StatusOK {
			t.Fatal("the revoked token got a prediction")
		}
		rate, _, _ := w.bill(0)
		return rate >= cut && postAs(u, w.gateway, kept, "") == http.StatusOK
	})
	budget := decoded[telemetry.Status](old, "status", w.admin).BudgetUSD
	if _, _, highest := w.bill(entries); highest > cut || budget != cut.USD() {
		t.Errorf("the budget is $%v, and the bill has been $%v", budget, highest.USD())
	}
}
