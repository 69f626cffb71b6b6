package e2e

import (
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"larkspur/internal/base/telemetry"
	"larkspur/lab/ec2proxy"
)

const rentedShop = `{name: shop, catalog: catalog.yaml, budget_usd_per_hour: 5, demand_qps: 5, dispatchers: 1,
classes: [{name: rank, share: 1, deadline: 2s, sizes: [[10, 1]]}]}`

// renter is a cluster that rents its workers.
type renter struct {
	user
	admin      string
	dispatcher *command
}

func (u user) write(name, text string) string {
	if err := os.WriteFile(u.path(name), []byte(text), 0o600); err != nil {
		u.Fatal(err)
	}
	return u.path(name)
}

// startRenter starts a cluster from a settings file. The flags tell its controller where to rent.
func (u user) startRenter(settings string, flags ...string) renter {
	peer := freeAddr(u.T)
	controller := u.start(append(flags, "--controllers", peer, "--index=0", "--dir", u.path("log"), "--new-cluster",
		"--settings", settings, "--registrars", u.start("registrar", "--listen=127.0.0.1:0").addr("addr"))...)
	return renter{u, controller.addr("admin"), u.start("dispatcher", "--controllers", peer, "--listen=127.0.0.1:0", "--http=127.0.0.1:0")}
}

// startEC2Renter starts a cluster on an EC2 that lags, throttles and loses replies. Each instance runs a worker with the flags.
func (u user) startEC2Renter(settings string, workerFlags ...string) (renter, *ec2proxy.Proxy) {
	proxy := ec2proxy.StartMoto(u.T).NewProxy(u.T, ec2proxy.Options{
		Lag: time.Second, ThrottledShare: 0.1, LostShare: 0.1, Seed: 1, SpotPrice: 0.01, PageSize: 5,
		Boot: func(metadata string) func() {
			worker := u.start(slices.Concat([]string{"worker", "--ec2-metadata", metadata}, workerFlags)...)
			return func() { worker.signal(syscall.SIGKILL) }
		},
	})
	u.env = proxy.Env()
	return u.startRenter(settings, "controller", "--ec2-cluster=shop-{id}", "--first-cluster", "--ec2-template", ec2proxy.Template, "--ec2-queue", proxy.Queue), proxy
}

func (r renter) operate(args ...string) *command { return r.start(append(args, "--admin", r.admin)...) }

func (r renter) awaitStatus(what string, ok func(s telemetry.Status, sum telemetry.Type) bool) {
	r.Helper()
	r.await(what, func() bool {
		time.Sleep(500 * time.Millisecond) // each look starts a process
		var s telemetry.Status
		if c := r.operate("status", "--json"); c.exit() != 0 || json.Unmarshal([]byte(c.stdout.String()), &s) != nil {
			return false
		}
		if s.LedgerUSD > s.BudgetUSD && !s.CutPending {
			r.Fatalf("the cloud may bill $%v on a budget of $%v", s.LedgerUSD, s.BudgetUSD)
		}
		var sum telemetry.Type
		for _, t := range s.Types {
			sum.Machines, sum.Serving, sum.Warned = sum.Machines+t.Machines, sum.Serving+t.Serving, sum.Warned+t.Warned
		}
		return ok(s, sum)
	})
}

// awaitPool waits until every machine that the cloud runs serves, and the pool is rated for a demand. It returns their number.
func (r renter) awaitPool(qps float64, running func() int) (machines int) {
	r.Helper()
	r.awaitStatus(fmt.Sprint("a pool for ", qps), func(s telemetry.Status, sum telemetry.Type) bool {
		machines = sum.Machines
		return s.Ready && s.DemandQPS == qps && s.RatedQPS >= qps && sum.Serving == machines && running() == machines
	})
	return machines
}

// scale takes the demand up and down again, and checks the answers at each size.
func (r renter) scale(low, high float64, running func() int, checkAnswers func()) {
	few := r.awaitPool(low, running)
	checkAnswers()
	r.operate("demand", fmt.Sprint(high)).succeed()
	many := r.awaitPool(high, running)
	checkAnswers()
	r.operate("demand", fmt.Sprint(low)).succeed()
	r.await("machines to be released", func() bool { return running() < many })
	r.Logf("the pool went from %d machines to %d, and back to %d", few, many, r.awaitPool(low, running))
	checkAnswers()
	if many <= few {
		r.Error("it didn't grow")
	}
}

func (r renter) releaseAll(running func() int) {
	r.operate("budget", "0")
	r.awaitStatus("every machine to be released", func(s telemetry.Status, _ telemetry.Type) bool { return s.BudgetUSD == 0 && running() == 0 })
}

func TestRentingFromEC2(t *testing.T) {
	u := newUser(t)
	u.start("certs").succeed()
	catalog := u.write("catalog.yaml", `{name: boxes, types: [
{name: steady, usd_per_hour: 0.2, boot: 5s, curve: [[10, 20]], instance_types: [c5n.2xlarge]},
{name: spot, usd_per_hour: 0.05, boot: 5s, curve: [[10, 20]], instance_types: [r5n.large, r5.large], preemptible: true, max_count: 3}]}`)
	r, proxy := u.startEC2Renter(u.write("shop.yaml", rentedShop), "--simulate", "--catalog", catalog)
	running := func() int { return len(proxy.Running()) }

	r.scale(5, 250, running, func() {
		u.await("an answer", func() bool {
			return u.start("query", "--dispatchers", r.dispatcher.addr("addr"), "--deadline=2s", "1", "2").exit() == 0
		})
	})
	warned := slices.Min(slices.Collect(maps.Keys(proxy.Running())))
	proxy.Warn(warned)
	r.awaitStatus("the notice to be heard", func(_ telemetry.Status, sum telemetry.Type) bool {
		return sum.Warned > 0 || proxy.Running()[warned] == ""
	})
	r.releaseAll(running)
}
