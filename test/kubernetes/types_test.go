package kubernetes

import (
	"fmt"
	"strings"
	"testing"
)

func TestAnotherTypeStandsInForOneWhosePodsStayPending(t *testing.T) {
	u := newUser(t, "pending")
	u.run(`cat > values.yaml <<END
catalog:
  types:
    - {name: cheap, usd_per_hour: 0.01, curve: [[10, 3], [1000, 80]]}
    - {name: dear, usd_per_hour: 0.05, curve: [[10, 3], [1000, 80]]}
machines: {types: {cheap: {nodeSelector: {sold: out}}}}
END`)
	u.install("--values values.yaml")
	u.awaitStatus("the demand to be met", func(s status) bool { return s.Rated >= s.Demand })
	logs := fmt.Sprint(cluster.Logs(u.namespace))
	if !strings.Contains(logs, "didn't match Pod's node affinity/selector") {
		t.Error("no controller has logged why the Pods are pending")
	}
}

func TestPodsInZonesAreSharedByModels(t *testing.T) {
	u := newUser(t, "shared")
	u.run(`cat > values.yaml <<END
settings:
  demand_qps: 400
  models: [{name: ranker, share: 3, memory_gb: 1}, {name: ads, share: 1, memory_gb: 1}]
catalog:
  types: [{name: small, usd_per_hour: 0.057, memory_gb: 8, zones: [zone-b, zone-c], curve: [[10, 3], [1000, 80]]}]
END`)
	u.install("--values values.yaml")
	u.awaitReady()
	before, first := u.machines(), u.newCaller(true).want
	u.run("larkspur rollout ranker/2 --canary 0 --wait")
	u.await("the new version's scores", func() error {
		if u.newCaller(true).want[0][0] == first[0][0] {
			return fmt.Errorf("a score is still %v", first[0][0])
		}
		return nil
	})
	u.newCaller(true).expectDashboardMetrics() // some exist only where machines are shared
	for _, pod := range before {
		if pod.Spec.NodeName == "node-zone-a" {
			t.Errorf("%s is in a zone that its type lacks", pod.Name)
		}
		u.run("kubectl get pod " + pod.Name) // the version was loaded in place
	}
}

func TestAServerOfYourOwnLoadsVersionsInItsPod(t *testing.T) {
	u := newUser(t, "shared-model")
	u.run(`cat > values.yaml <<END
settings:
  models: [{name: ranker, share: 3, memory_gb: 1}, {name: ads, share: 1, memory_gb: 1}]
catalog:
  real: true
  types: [{name: cpu, usd_per_hour: 0.05, memory_gb: 8, curve: [[10, 2], [1000, 20]], model_url: "http://127.0.0.1:8000/v2/models/{model}-{version}?per_row=*"}]
machines: {types: {cpu: {server: {image: "$MODEL_IMAGE:7"}}}}
END`)
	u.install("--values values.yaml")
	u.awaitReady()
	before := u.machines()
	u.newModelCaller().keepsAnswering("the rollout", 75, func() { u.run("larkspur rollout ranker/2 --canary 0 --wait") })
	for _, pod := range before {
		u.run("kubectl get pod " + pod.Name)
	}
}
