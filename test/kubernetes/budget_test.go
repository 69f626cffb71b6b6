package kubernetes

import (
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larkspur/test/kubernetes/standin"
)

// The cluster spends all of its budget, so one Pod too many shows.
func TestTheBudgetHoldsThroughFaultsOfTheLeaderAndTheAPIServer(t *testing.T) {
	u := newUser(t, "budget")
	// The judge's hold is shorter, since it may hear of an end later than the leader does.
	bill, door := u.watchBill(0.3, 6*time.Second), cluster.Door(u.namespace)
	u.install(slowMachines + " --set settings.demand_qps=max,machines.hold=8s --set-json settings.budget_usd_per_hour=0.3")
	awaitPool := func(pods int) status {
		t.Helper()
		return u.awaitStatus(fmt.Sprint(pods, " Pods to serve"), func(s status) bool {
			return s.Ready && s.CloudAnswers && !s.CutPending && int(s.Billed/podPrice+0.5) == pods && len(u.machines()) == pods
		})
	}
	raise := func(usd float64) {
		bill.setBudget(usd)
		u.run(fmt.Sprint("larkspur budget ", usd))
	}
	awaitPool(5)

	t.Log("the leader is killed when it has lifted a gate, and hasn't heard so")
	lifted, lifts := make(chan struct{}), new(atomic.Int64)
	door.Play(func(w http.ResponseWriter, r *http.Request, server http.Handler) {
		switch {
		case r.Method != http.MethodPatch || !strings.Contains(r.URL.Path, "/pods/"):
			standin.Well(w, r, server)
		case lifts.Add(1) == 1:
			defer close(lifted)
			standin.LoseReply(w, r, server)
		default:
			standin.Down(w, r, server)
		}
	})
	raise(0.6)
	u.await("a gate to be lifted", func() error {
		select {
		case <-lifted:
			return nil
		default:
			return fmt.Errorf("%d calls have come", lifts.Load())
		}
	})
	u.run("kubectl delete pod --force " + u.awaitStatus("a leader", func(status) bool { return true }).Controller.Name)
	lossy := standin.Sometimes(0.4, standin.LoseReply, standin.Well)
	door.Play(lossy)
	awaitPool(10)

	t.Log("Pods vanish while replies are lost")
	lost := u.machines()[:3]
	u.run("kubectl delete pod --force " + lost[0].Name + " " + lost[1].Name + " " + lost[2].Name)
	full := awaitPool(10)
	bill.expectReached()

	u.newCaller(true).keepsAnswering("the API server's outage", full.Rated, func() {
		door.Play(standin.Down)
		u.awaitStatus("the leader to miss the API server", func(s status) bool { return !s.CloudAnswers })
		time.Sleep(15 * time.Second)
	})

	t.Log("a cut waits for the API server, which comes back throttling")
	u.run("larkspur budget 0.2")
	u.awaitStatus("the cut to be pending", func(s status) bool { return s.CutPending })
	door.Play(standin.Sometimes(0.5, standin.Throttle, lossy))
	u.awaitStatus("the cut to be met", func(s status) bool { return !s.CutPending })
	bill.setBudget(0.2)
	raise(0.4)
	awaitPool(7)
}
