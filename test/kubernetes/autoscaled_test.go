package kubernetes

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"testing"

	core "k8s.io/api/core/v1"
)

var wantedDispatchers = regexp.MustCompile(`\nlarkspur_wanted_dispatchers (\d+)`)

// The test does what an HPA would: it reads the metric, and writes the StatefulSet's scale.
func TestAnAutoscalerSetsTheNumberOfDispatchers(t *testing.T) {
	u := newUser(t, "autoscaled")
	u.install("--set dispatcher.autoscaled=true")
	demand := u.awaitReady().Demand
	caller, wanted := u.newCaller(true), 0
	u.await("the metric", func() error {
		found := wantedDispatchers.FindSubmatch(caller.scrapeAll())
		if found == nil {
			return errors.New("no controller exports it")
		}
		wanted = must(strconv.Atoi(string(found[1])))
		return nil
	})
	if wanted != 2 {
		t.Fatalf("%d dispatchers are wanted, and not one with one to spare", wanted)
	}
	scale := func(n int) {
		u.run(fmt.Sprint("kubectl scale statefulset larkspur-dispatcher --replicas ", n, "; kubectl rollout status statefulset larkspur-dispatcher"))
	}
	const peak = 4 // which is more than dispatcher.replicas
	scale(peak)
	u.awaitStatus("the dispatchers to join", func(s status) bool { return s.Ready && len(s.Dispatchers) == peak })
	u.run(upgrade)
	if got := u.run("kubectl get statefulset larkspur-dispatcher -o jsonpath={.spec.replicas}"); got != fmt.Sprint(peak) {
		t.Errorf("an upgrade left %s dispatchers", got)
	}
	spare := slices.DeleteFunc(u.pods(), func(pod core.Pod) bool {
		return pod.Name != "larkspur-dispatcher-2" && pod.Name != "larkspur-dispatcher-3"
	})
	caller.keepsAnswering("the fall to the wanted number", demand, func() {
		scale(wanted)
		u.awaitReplaced(spare)
	})
}
