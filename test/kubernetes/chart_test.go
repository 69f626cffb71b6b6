package kubernetes

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"
)

// render returns the objects that a first install would make, by KIND/NAME, or else the refusal.
func render(values ...string) (map[string]map[string]any, string) {
	return template([]string{"--dry-run=server", "--kubeconfig", cluster.Kubeconfig("default")}, values)
}

// renderBlind doesn't let Helm see the cluster, as Argo CD doesn't.
func renderBlind(values ...string) (map[string]map[string]any, string) { return template(nil, values) }

const ownCredentials = "credentials.tokens=existing,credentials.certificates=existing"

func template(flags, values []string) (map[string]map[string]any, string) {
	args := append([]string{"template", "larkspur", filepath.Join(release, "deploy/helm"), "--set", "image=" + image}, flags...)
	for _, value := range values {
		args = append(args, "--set", value)
	}
	var refusal bytes.Buffer
	helm := exec.Command("helm", args...)
	helm.Stderr = &refusal
	out, err := helm.Output()
	if err != nil {
		return nil, refusal.String()
	}
	objects := map[string]map[string]any{}
	for _, document := range strings.Split(string(out), "\n---\n") {
		var object map[string]any
		check(yaml.UnmarshalStrict([]byte(document), &object))
		if object != nil {
			objects[object["kind"].(string)+"/"+object["metadata"].(map[string]any)["name"].(string)] = object
		}
	}
	return objects, ""
}

func TestAMistakeInTheValuesIsNamed(t *testing.T) {
	for value, want := range map[string]string{
		"image=":                                  "set image",
		"controller.replicas=2":                   "replicas",
		"dispatchers.replicas=2":                  "dispatchers",
		"settings.budget_usd_per_hour=-1":         "budget_usd_per_hour",
		"workers.ranker.replicas=2":               "model",
		"registrar.replicas=5":                    "always runs 3",
		"dispatcher.resources.limits.memory=512M": "under 512Mi",
		"registrar.resources.limits.memory=64Mi":  "under 128Mi",
		"settings.demand_qps=300000":              "under 11051Mi",
		"settings.demand_qps=20000":               "under 1200m",
		"machines.hold=soon":                      "hold",
		"machines.types.large.args={}":            "no such type",
		"machines.types.small.server.image=ours":  "needs a model_url",
		"newClusterUntil=tomorrow":                "newClusterUntil",
		"credentials.certificates=cert-manager":   "issuerRef",
	} {
		if _, refusal := render(value); !strings.Contains(refusal, want) {
			t.Errorf("%s gave %q", value, refusal)
		}
	}
}

func TestWithCredentialsFromElsewhereEveryRenderingIsTheSameAndFoundsNothing(t *testing.T) {
	values := []string{"credentials.tokens=existing", "credentials.certificates=cert-manager", "credentials.issuerRef.name=ours"}
	first, refusal := renderBlind(values...)
	second, _ := renderBlind(values...)
	if refusal != "" || !reflect.DeepEqual(first, second) {
		t.Fatal("two renderings differ. ", refusal)
	}
	if bytes.Contains(must(json.Marshal(first)), []byte("--new-cluster")) {
		t.Error("the controllers may found a cluster")
	}
	for _, role := range []string{"controller", "dispatcher", "registrar", "worker", "operator"} {
		spec := first["Certificate/larkspur-"+role]["spec"].(map[string]any)
		if hasNames := spec["dnsNames"] != nil; hasNames != (role == "controller" || role == "dispatcher") || spec["secretName"] != "larkspur-"+role+"-tls" {
			t.Errorf("the %s's certificate is %v", role, spec)
		}
	}
}

func TestTheCallersSecretHasNothingOfTheOperators(t *testing.T) {
	newUser(t, "monitored").run(`kubectl create -f - <<<'---
{apiVersion: apiextensions.k8s.io/v1, kind: CustomResourceDefinition,
  metadata: {name: podmonitors.monitoring.coreos.com}, spec: {group: monitoring.coreos.com, scope: Namespaced, names: {kind: PodMonitor, plural: podmonitors},
  versions: [{name: v1, served: true, storage: true, schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}]}}'
		until kubectl get podmonitors; do sleep 0.2; done`)
	objects, refusal := render("monitoring.podMonitors=true")
	if refusal != "" {
		t.Fatal(refusal)
	}
	data := func(secret string) map[string]any {
		files, _ := objects["Secret/larkspur-"+secret]["data"].(map[string]any)
		return files
	}
	if want := map[string]any{"ca.crt": data("authority")["tls.crt"], "client.token": data("tokens")["client.token"]}; !reflect.DeepEqual(data("client"), want) {
		t.Errorf("callers get %v", data("client"))
	}
	if monitor := must(json.Marshal(objects["PodMonitor/larkspur-cluster"])); bytes.Count(monitor, []byte("larkspur-client")) != 2 {
		t.Errorf("Prometheus reads another Secret: %s", monitor)
	}
}

// Those would differ at each sync, and would let the controllers found a cluster again.
func TestARenderingThatCannotSeeTheClusterMakesNoCredentials(t *testing.T) {
	for _, values := range [][]string{nil, {"credentials.tokens=existing"}, {"credentials.certificates=existing"}} {
		if _, refusal := renderBlind(values...); !strings.Contains(refusal, "would make new credentials") {
			t.Errorf("%v gave %q", values, refusal)
		}
	}
}

func TestOnlyTheExampleCatalogIsSimulatedWithoutARequest(t *testing.T) {
	for _, values := range [][]string{{ownCredentials}, {ownCredentials, "catalog.name=ours", "simulate=true"}} {
		objects, refusal := renderBlind(values...)
		if !bytes.Contains(must(json.Marshal(objects["PodTemplate/larkspur-machine-small"])), []byte("--simulate")) {
			t.Errorf("with %v, the Pods aren't simulated. %s", values, refusal)
		}
	}
	if _, refusal := renderBlind(ownCredentials, "catalog.name=ours"); !strings.Contains(refusal, "set simulate to true") {
		t.Errorf("a catalog of one's own with no server gave %q", refusal)
	}
}

func TestThePredictionLogIsOffUntilItHasAVolume(t *testing.T) {
	const volume = "dispatcher.predictionLog.volume.persistentVolumeClaim.claimName=ours"
	for values, want := range map[string]int{ownCredentials: 0, ownCredentials + "," + volume: 1} {
		objects, refusal := renderBlind(values)
		set := string(must(json.Marshal(objects["StatefulSet/larkspur-dispatcher"])))
		for _, part := range []string{"--prediction-log=/var/lib/larkspur/", "--prediction-log-share=0.01", `"mountPath":"/var/lib/larkspur"`, `"claimName":"ours"`} {
			if refusal != "" || strings.Count(set, part) != want {
				t.Errorf("with %s, the dispatchers should have %s %d times. %s", values, part, want, refusal)
			}
		}
	}
}

func TestTheValuesOfTheLastReleaseAreTaken(t *testing.T) {
	if _, refusal := render("cloud.storage.className=gp3", "host.replicas=4"); refusal != "" {
		t.Error(refusal)
	}
}

func TestTheRulesAreTheAlerts(t *testing.T) {
	objects, refusal := renderBlind(ownCredentials, "monitoring.rules=true", "monitoring.dashboard=true", "monitoring.podMonitors=true", "monitoring.labels.release=ours")
	if refusal != "" {
		t.Fatal(refusal)
	}
	var alerts any
	check(yaml.Unmarshal(must(os.ReadFile(filepath.Join(release, "deploy/alerts.yml"))), &alerts))
	if !reflect.DeepEqual(objects["PrometheusRule/larkspur-alerts"]["spec"], alerts) {
		t.Error("the rules differ from deploy/alerts.yml")
	}
	dashboard := objects["ConfigMap/larkspur-dashboard"]["data"].(map[string]any)["larkspur.json"].(string)
	if !json.Valid([]byte(dashboard)) {
		t.Error("the dashboard isn't JSON")
	}
}

var metricName = regexp.MustCompile(`larkspur_\w+`)

// expectDashboardMetrics checks that the running controllers export every metric that the dashboard draws.
func (c *caller) expectDashboardMetrics() {
	exported := c.scrapeAll()
	for _, name := range metricName.FindAllString(string(must(os.ReadFile(filepath.Join(release, "deploy/helm/files/dashboard.json")))), -1) {
		onlyAfterAFailure := name == "larkspur_model_version_failed_copies"
		if !onlyAfterAFailure && !bytes.Contains(exported, []byte("\n"+name)) {
			c.Errorf("no controller exports %s", name)
		}
	}
}

func (c *caller) scrapeAll() (exported []byte) {
	for _, pod := range c.pods() {
		if pod.Labels[componentLabel] == "controller" {
			exported = append(exported, c.scrape(pod.Status.PodIP)...)
		}
	}
	return exported
}

// scrape reads a controller's metrics as the chart's PodMonitor says to.
func (c *caller) scrape(ip string) []byte {
	trust := c.trust.Clone()
	trust.ServerName = "larkspur-admin"
	request := must(http.NewRequest(http.MethodGet, "https://"+ip+":7001/metrics", nil))
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := (&http.Transport{TLSClientConfig: trust}).RoundTrip(request)
	check(err)
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}
