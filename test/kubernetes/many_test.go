package kubernetes

import (
	"fmt"
	"testing"
	"time"
)

// The Pods are fakes. It runs before the other clusters do, since it takes all of the API server. The log has the times.
func TestTheControllersKeepUpWith4000Pods(t *testing.T) {
	const many, few = 4000, 10
	budgetFor := func(pods float64) float64 { return float64(int(100*pods*podPrice)+2) / 100 }
	u := newSoleUser(t, "many")
	bill := u.watchBill(budgetFor(many), 0)
	u.run(`cat > values.yaml <<END
settings: {budget_usd_per_hour: 1, demand_qps: max}
catalog:
  types: [{name: small, usd_per_hour: 0.057, boot: 10m, curve: [[10, 20], [100, 150]]}]
machines:
  types: {small: {podAnnotations: {standin/fake: "yes"}, resources: {requests: {cpu: 1m}}}}
END`)
	u.install("--values values.yaml --wait=hookOnly") // no dispatcher turns ready, since no worker runs
	u.awaitStatus("the cluster to form", func(s status) bool { return s.CloudAnswers && len(s.Dispatchers) == 3 })
	step := func(what, command string, pods int) status {
		began := time.Now()
		u.run(command)
		u.await(what, func() error {
			if held, placed := bill.count(); held != pods || placed != pods {
				return fmt.Errorf("there are %d Pods, and %d have a node", held, placed)
			}
			return nil
		})
		s := u.awaitStatus("the leader to know of "+what, func(s status) bool {
			return s.CloudAnswers && !s.CutPending && int(s.Billed/podPrice+0.5) == pods
		})
		t.Logf("%s took %.1f s", what, time.Since(began).Seconds())
		return s
	}
	leader := step("the launch", fmt.Sprint("larkspur budget ", budgetFor(many)), many).Controller.Name
	step("a change of leader", "kubectl delete pod --force "+leader, many)
	step("the cut", fmt.Sprint("larkspur budget ", budgetFor(few)), few)
	bill.setBudget(budgetFor(few))
	if made := bill.everMade(); made != many {
		t.Errorf("%d Pods were made in all", made)
	}
}
