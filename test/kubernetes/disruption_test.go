package kubernetes

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	core "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"larkspur/test/kubernetes/standin"
)

// The tests at the rated load run alone, since another test's install can take every core.
func TestTheRatedLoadIsServedThroughARestartAndARotation(t *testing.T) {
	u := newSoleUser(t, "restarted")
	u.watchBill(defaultBudget, 0)
	u.install(slowMachines)
	rated := u.awaitReady().Rated
	caller, pods := u.newCaller(true), u.pods()
	caller.keepsAnswering("the restart", rated, u.keepingThePool(func() {
		u.follow("Restart", 0)
		u.awaitReplaced(pods)
	}))
	caller.keepsAnswering("the rotation", u.awaitReady().Rated, func() { u.rotate(caller) })
}

// The hold is the chart's default here, so the Pods that go keep their money throughout.
func TestTheRatedLoadIsServedThroughEvictionsATaintAndADrain(t *testing.T) {
	u := newSoleUser(t, "evicted")
	u.watchBill(defaultBudget, 0)
	// All three events fall within one hold, so the budget must pay for the 16 Pods and for up to 5, 16 and 16 that have left.
	// The Pods that exist at one time must still fit the default budget.
	u.install(slowMachines + " --set machines.hold=3m,machines.taints.ending=2m --set-json settings.budget_usd_per_hour=3.1")
	rated := u.awaitReady().Rated
	caller, spot := u.newCaller(true), slices.DeleteFunc(u.machines(), func(pod core.Pod) bool { return pod.Labels["larkspur/spot"] != "true" })
	if len(spot) < 9 {
		t.Fatalf("there are only %d spot Pods", len(spot))
	}
	caller.keepsAnswering("the eviction of 30% of the spot Pods", rated, u.keepingThePool(func() {
		evicted := spot[:(3*len(spot)+9)/10]
		for _, pod := range evicted {
			u.run(fmt.Sprintf(`kubectl create --raw /api/v1/namespaces/%s/pods/%s/eviction -f - `+
				`<<<'{"apiVersion": "policy/v1", "kind": "Eviction", "metadata": {"name": %[2]q}}'`, u.namespace, pod.Name))
		}
		u.awaitReplaced(evicted)
		u.await("as many Pods to be ready again", func() error {
			if ready := slices.DeleteFunc(u.machines(), func(pod core.Pod) bool { return !isReady(&pod) }); len(ready) < slowPool {
				return fmt.Errorf("%d of %d are", len(ready), slowPool)
			}
			return nil
		})
	}))
	caller.keepsAnswering("a node's termination taint", u.awaitReady().Rated, u.keepingThePool(func() {
		doomed := slices.DeleteFunc(u.machines(), func(pod core.Pod) bool { return pod.Spec.NodeName != "node-zone-a" })
		if len(doomed) == 0 {
			t.Fatal("the node has no machine")
		}
		withTheNodes(func() {
			u.run("kubectl taint node node-zone-a ending:NoSchedule")
			u.awaitReplaced(doomed)
			u.run("kubectl taint node node-zone-a ending-")
		})
	}))
	caller.keepsAnswering("a node's drain", u.awaitReady().Rated, u.drain)
}

// keepingThePool wraps something that replaces Pods of slowMachines, and requires that none stops before its replacement has started.
func (u *user) keepingThePool(do func()) func() {
	return func() {
		began := time.Now()
		do()
		if fewest := cluster.FewestRunning(u.namespace, isMachine, began); fewest < slowPool {
			u.Errorf("at one time only %d of %d Pods ran", fewest, slowPool)
		}
	}
}

func isReady(pod *core.Pod) bool {
	return slices.ContainsFunc(pod.Status.Conditions, func(c core.PodCondition) bool { return c.Type == core.PodReady && c.Status == core.ConditionTrue })
}

var nodes sync.Mutex

// withTheNodes does something while no other test has a node closed to new pods.
func withTheNodes(do func()) {
	nodes.Lock()
	defer nodes.Unlock()
	do()
}

// drain takes this user's pods off a node, and waits until the StatefulSets and Deployments are whole again.
func (u *user) drain() {
	withTheNodes(func() {
		u.labelPods("drained") // which spares the other tests' pods
		u.run(fmt.Sprintf(`kubectl drain node-zone-b --delete-emptydir-data --pod-selector drained=%s
		kubectl uncordon node-zone-b
		kubectl rollout status statefulset,deployment`, u.namespace))
	})
}

// labelPods gives each pod a label with its namespace. `kubectl label --all` would fail if the leader released one meanwhile.
func (u *user) labelPods(key string) {
	patch := fmt.Appendf(nil, `{"metadata": {"labels": {%q: %q}}}`, key, u.namespace)
	for _, pod := range u.pods() {
		_, err := cluster.Resource(standin.Pods).Namespace(u.namespace).Patch(u.Context(), pod.Name, types.MergePatchType, patch, meta.PatchOptions{})
		if !apierrors.IsNotFound(err) {
			check(err)
		}
	}
}
