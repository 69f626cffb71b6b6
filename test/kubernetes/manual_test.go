package kubernetes

import (
	"bytes"
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"

	core "k8s.io/api/core/v1"
	discovery "k8s.io/api/discovery/v1"

	"larkspur/test/kubernetes/standin"
)

const upgrade = "helm upgrade larkspur deploy/helm --reset-then-reuse-values --wait "

const componentLabel = "app.kubernetes.io/component"

// A block that is added to the manual must be added to a test.
func TestTheTestsKnowEveryStepOfTheManual(t *testing.T) {
	want := map[string]int{
		"Install": 2, "Connect": 1, "Query": 1, "Change the pool": 4, "Restart": 1, "Rotate the certificates": 1, "Upgrade": 1,
		"Back up and restore": 3, "Uninstall": 2, "Serve your own model": 1, "Keep your own Deployments": 1,
	}
	if !maps.EqualFunc(steps(), want, func(blocks []string, count int) bool { return len(blocks) == count }) {
		t.Errorf("the manual has %q", steps())
	}
}

func TestTheManualFromInstallToUninstall(t *testing.T) {
	u := newUser(t, "simulated")
	bill := u.watchBill(defaultBudget, 0)
	withTheNodes(func() { u.follow("Install", 0) }) // so that every zone is open
	u.follow("Install", 1)
	u.connect()
	scores := u.follow("Query", 0)
	if !regexp.MustCompile(`^\[( *-?[0-9.e+-]+){3} *\]$`).MatchString(scores) {
		t.Errorf("tritonclient printed %s", scores)
	}
	u.expectSpreadOverZones()
	u.expectOwnKeysOnly()

	u.follow("Change the pool", 0)
	raised := u.awaitStatus("the pool to grow", func(s status) bool { return s.Rated >= 1500 })
	u.follow("Change the pool", 1)
	const cut = 0.7
	if raised.Billed <= cut {
		t.Fatalf("a budget of $%v is no cut from %+v", cut, raised)
	}
	u.awaitStatus("the cut to be billed", func(s status) bool { return s.Budget == cut && s.Billed <= cut })
	bill.setBudget(cut)
	u.follow("Change the pool", 2)
	u.awaitStatus("the pool to shrink", func(s status) bool { return s.Rated >= 300 && s.Billed <= cut/2 })
	first := u.machines()
	u.follow("Change the pool", 3)
	u.awaitReplaced(first)
	rolledOut := u.follow("Query", 0)
	if rolledOut == scores {
		t.Error("the new version gives the old one's scores")
	}

	tokens, certificate, pods := u.secret("larkspur-tokens"), u.secret("larkspur-dispatcher-nodes"), u.pods()
	u.expectFixedValuesRefused()
	u.follow("Upgrade", 0)
	u.awaitReplaced(pods)
	if !maps.EqualFunc(tokens, u.secret("larkspur-tokens"), bytes.Equal) || !maps.EqualFunc(certificate, u.secret("larkspur-dispatcher-nodes"), bytes.Equal) {
		t.Error("the upgrade changed the credentials")
	}
	u.connect()
	upgraded := u.awaitStatus("the pool to serve", func(s status) bool { return s.Rated >= 300 })
	if upgraded.Budget != cut || upgraded.Demand != 300 || len(upgraded.Dispatchers) != 3 {
		t.Errorf("after the upgrade, the status is %+v", upgraded)
	}
	if again := u.follow("Query", 0); again != rolledOut {
		t.Errorf("the scores were %s, and after the upgrade are %s", rolledOut, again)
	}

	u.follow("Uninstall", 0)
	if left := u.pods(); len(left) > 0 {
		t.Errorf("%d pods are left, such as %s", len(left), left[0].Name)
	}
	u.follow("Uninstall", 1)
	if left := u.run("kubectl get all,secret,pvc,pdb,configmap --output name"); left != "configmap/kube-root-ca.crt" {
		t.Errorf("these are left:\n%s", left)
	}
}

// expectSpreadOverZones also checks that the Service tells kube-proxy to keep callers in their zone.
func (u *user) expectSpreadOverZones() {
	zones := map[string][]string{}
	for _, pod := range u.pods() {
		zones[pod.Labels[componentLabel]] = append(zones[pod.Labels[componentLabel]], pod.Labels[core.LabelTopologyZone])
	}
	for _, role := range []string{"controller", "registrar", "dispatcher"} {
		if !slices.Equal(slices.Sorted(slices.Values(zones[role])), standin.Zones) {
			u.Errorf("the %ss are in %v", role, zones[role])
		}
	}
	u.await("the Service's endpoints to be hinted for their own zones", func() error {
		hinted := 0
		for _, slice := range must(standin.List[discovery.EndpointSlice](cluster.API, standin.EndpointSlices, u.namespace)) {
			for _, e := range slice.Endpoints {
				if slice.Labels[discovery.LabelServiceName] == "larkspur" && e.Hints != nil && e.Hints.ForZones[0].Name == *e.Zone {
					hinted++
				}
			}
		}
		if hinted != len(standin.Zones) {
			return fmt.Errorf("%d are", hinted)
		}
		return nil
	})
}

// rotate follows the manual, and waits until every pod has loaded its new certificate, with no restart.
func (u *user) rotate(c *caller) {
	before, pods := u.secret("larkspur-dispatcher-nodes"), u.pods()
	u.follow("Rotate the certificates", 0)
	after := u.secret("larkspur-dispatcher-nodes")
	for _, pod := range pods {
		u.await(pod.Name+" to load its certificate", func() error {
			released := func() bool {
				return !slices.ContainsFunc(u.machines(), func(m core.Pod) bool { return m.UID == pod.UID })
			}
			if isMachine(&pod) && released() { // the leader may shrink the pool at any time
				return nil
			}
			// A node reads its folder when it needs its certificate, as it does for a scrape.
			if response, err := c.client.Get("http://" + pod.Status.PodIP + ":7900/metrics"); err == nil {
				_ = response.Body.Close()
			}
			if log := cluster.Logs(u.namespace)[fmt.Sprintf("%s.%.4s.larkspur", pod.Name, pod.UID)]; !strings.Contains(log, "loaded new certificates") {
				return errors.New("its log doesn't say so")
			}
			return nil
		})
		if pod.Labels[componentLabel] == "dispatcher" {
			file := pod.Name + ".crt"
			if bytes.Equal(before[file], after[file]) {
				u.Fatal("no new certificate was issued")
			}
			want, _ := pem.Decode(after[file])
			conn := must(tls.Dial("tcp", pod.Status.PodIP+":8000", c.trust))
			if !bytes.Equal(conn.ConnectionState().PeerCertificates[0].Raw, want.Bytes) {
				u.Errorf("%s still shows its old certificate", pod.Name)
			}
			_ = conn.Close()
		}
	}
}

// newModelCaller also checks that the scores are those of the user's own model.
func (u *user) newModelCaller() *caller {
	caller := u.newCaller(false)
	for kind, scores := range caller.want {
		if !slices.EqualFunc(productsOf(kind), scores, func(product, score float64) bool { return score == modelScore(product) }) {
			u.Fatalf("the scores aren't the model's: %v", scores)
		}
	}
	return caller
}

func TestRentedPodsServeAModelOfYourOwn(t *testing.T) {
	u := newUser(t, "rented-model")
	u.follow("Serve your own model", 0)
	u.operate()
	caller, old := u.newModelCaller(), u.machines()
	caller.keepsAnswering("the rollout", u.awaitReady().Demand, func() {
		u.run(upgrade + `--set-json 'settings.models=[{"name": "ranker", "version": "8", "canary": 0}]'`)
		u.awaitReplaced(old)
	})
	u.await("every Pod to run the new version", func() error { // a slow host has had more rented for the old one meanwhile
		for _, pod := range u.machines() {
			if got := pod.Spec.InitContainers[0].Image; got != modelImage+":8" {
				return fmt.Errorf("%s runs %s", pod.Name, got)
			}
		}
		return nil
	})
	if out := u.run(upgrade + "--set-string catalog.version=8 || true"); !strings.Contains(out, "must stay ranker/7") {
		t.Errorf("a change to the first version gave:\n%s", out)
	}
}

func TestTheValuesChangeTheClusterAndUndoNoCut(t *testing.T) {
	u := newUser(t, "applied")
	u.install("")
	expect := func(after string, budget, demand float64) {
		t.Helper()
		if s := u.awaitReady(); s.Budget != budget || s.Demand != demand {
			t.Fatalf("after %s, the status is %+v", after, s)
		}
	}
	u.run(upgrade + "--set settings.budget_usd_per_hour=1")
	expect("a cut in the values", 1, 100)
	u.run("helm rollback larkspur 1; " + upgrade + "|| true")
	expect("a rollback, and an upgrade with the old values", 1, 100)

	u.run("larkspur budget 0.8")
	u.run(upgrade + "--set settings.budget_usd_per_hour=1,settings.demand_qps=150")
	expect("a cut by command, and a new demand in the values", 0.8, 150)
	refusal := u.run(upgrade + "--set settings.budget_usd_per_hour=3 >/dev/null 2>&1 || echo refused")
	if refusal != "refused" || !strings.Contains(fmt.Sprint(cluster.Logs(u.namespace)), "budget_usd_per_hour") {
		t.Error("an upgrade that clashes with a command must fail, and name the setting")
	}
	expect("a clash", 0.8, 150)
	u.run("larkspur budget 3; " + upgrade + "--set settings.budget_usd_per_hour=3")

	old := u.machines()
	u.run(upgrade + `--set-json 'catalog.types=[{"name": "Large.1", "usd_per_hour": 0.2, "curve": [[10, 1], [1000, 20]]}]'`)
	u.awaitReplaced(old)
	expect("a new catalog", 3, 150)
}

func TestAModelOfYourOwn(t *testing.T) {
	u := newUser(t, "own-model")
	u.follow("Keep your own Deployments", 0)
	if rights := u.run("kubectl get role,podtemplate --output name"); rights != "" {
		t.Errorf("a cluster that rents nothing has %s", rights)
	}
	caller := u.newModelCaller()
	const qps = 100
	workers := slices.DeleteFunc(u.pods(), func(pod core.Pod) bool { return pod.Labels[componentLabel] != "worker-ranker" })
	caller.keepsAnswering("the workers' restart", qps, func() {
		u.run("kubectl rollout restart deployment && kubectl rollout status deployment")
		u.awaitReplaced(workers)
	})
	const evict = `evict() {
		kubectl create --raw "/api/v1/namespaces/own-model/pods/$1/eviction" -f - <<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": "'"$1"'"}}'
	}
	kubectl wait --timeout 5m --for jsonpath='{.status.disruptionsAllowed}'=1 pdb/larkspur-registrar
	# The finalizer keeps the first from being replaced until the second has been tried.
	kubectl patch pod larkspur-registrar-0 --patch '{"metadata": {"finalizers": ["example.com/held"]}}'
	evict larkspur-registrar-0
	evict larkspur-registrar-1 || true
	kubectl patch pod larkspur-registrar-0 --patch '{"metadata": {"finalizers": null}}'`
	evicted := slices.DeleteFunc(u.pods(), func(pod core.Pod) bool { return pod.Name != "larkspur-registrar-0" })
	caller.keepsAnswering("two evictions", qps, func() {
		if out := u.run(evict); strings.Count(out, "disruption budget") != 1 {
			t.Errorf("of two registrars, exactly one must be kept from eviction:\n%s", out)
		}
		u.awaitReplaced(evicted)
		u.run("kubectl wait --for=create --timeout=5m pod/larkspur-registrar-0 && kubectl wait --for=condition=Ready --timeout=5m pod/larkspur-registrar-0")
	})
	caller.keepsAnswering("a node's drain", qps, u.drain)
	pods := u.pods()
	caller.keepsAnswering("the upgrade", qps, func() {
		u.follow("Upgrade", 0)
		u.awaitReplaced(pods)
	})
	if out := u.run("helm upgrade larkspur deploy/helm --reuse-values --set controller.replicas=5 || true"); !strings.Contains(out, "an upgrade can't change that") {
		t.Errorf("a change to the number of controllers gave:\n%s", out)
	}
}

// An hour is made to pass by editing the time that the chart stored.
func TestAnotherInstallResumesTheClusterAndNeverFoundsASecond(t *testing.T) {
	u := newUser(t, "reinstalled")
	const operate = `larkspur "$@" --credentials credentials --admin "$(kubectl get service larkspur-admin -o jsonpath='{.spec.clusterIP}'):7001"`
	u.run("operate() { " + operate + "; }")
	u.follow("Install", 0)
	u.follow("Install", 1)
	u.run("operate budget 1.25")
	u.run(`kubectl patch secret larkspur-tokens --patch '{"stringData": {"new-cluster-until": "2001-01-01T00:00:00Z"}}'`)

	u.follow("Uninstall", 0)
	u.run(strings.TrimSpace(steps()["Install"][0]) + " --wait-for-jobs --set settings.demand_qps=120")
	if out := u.run("operate status --json"); !strings.Contains(out, `"budget_usd_per_hour":1.25`) || !strings.Contains(out, `"demand_qps":120`) {
		t.Errorf("after another install, the status is %s", out)
	}

	u.follow("Uninstall", 0)
	earlier := cluster.Logs(u.namespace)
	u.run(`kubectl delete pvc --all && helm install larkspur deploy/helm --set image="$IMAGE"`)
	u.await("every controller to say that it founds nothing", func() error {
		waiting := 0
		for name, log := range cluster.Logs(u.namespace) {
			if _, old := earlier[name]; !old && strings.Contains(log, `"not ready"`) && strings.Contains(log, "every controller's disk is empty") {
				waiting++
			}
		}
		if waiting != 3 {
			return fmt.Errorf("%d say so", waiting)
		}
		return nil
	})
	u.run(`helm upgrade larkspur deploy/helm --reuse-values --set newClusterUntil="$(date -u -d '10 minutes' +%FT%TZ)" --wait`)
	if out := u.run("operate status --json"); !strings.Contains(out, `"budget_usd_per_hour":2`) {
		t.Errorf("once it may found a cluster, the status is %s", out)
	}
}
