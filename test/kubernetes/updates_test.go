package kubernetes

import (
	"fmt"
	"testing"

	core "k8s.io/api/core/v1"

	"larkspur/test/kubernetes/standin"
)

// setReady waits for a fake pod, and says for it whether it is ready.
func (u *user) setReady(name string, ready core.ConditionStatus) (pod *core.Pod) {
	u.await(name, func() (err error) {
		pod, err = standin.Get[core.Pod](cluster.API, standin.Pods, u.namespace, name)
		if err == nil && (pod.Spec.NodeName == "" || pod.DeletionTimestamp != nil) {
			return fmt.Errorf("it is in phase %s", pod.Status.Phase)
		}
		return err
	})
	u.run(fmt.Sprintf(`kubectl patch pod %s --subresource status --patch '{"status": {"phase": "Running", "conditions": [{"type": "Ready", "status": %q, "lastTransitionTime": "2020-01-01T00:00:00Z"}]}}'`, name, ready))
	return pod
}

// expectSpared gives a command that changes a StatefulSet, and requires that its next round leaves a pod alone.
func (u *user) expectSpared(pod *core.Pod, set, command string) {
	u.Helper()
	u.run(fmt.Sprintf(`%s statefulset/%s
		kubectl wait statefulset/%[2]s --timeout 5m --for jsonpath='{.status.observedGeneration}'="$(kubectl get statefulset/%[2]s -o jsonpath='{.metadata.generation}')"`, command, set))
	if now, err := standin.Get[core.Pod](cluster.API, standin.Pods, u.namespace, pod.Name); err != nil || now.UID != pod.UID || now.DeletionTimestamp != nil {
		u.Fatalf("`%s` stopped %s while another pod was down", command, pod.Name)
	}
}

var statefulRoles = []string{"controller", "registrar", "dispatcher"}

func (u *user) installFakes() {
	install := `helm install larkspur deploy/helm --set image="$IMAGE"`
	for _, role := range statefulRoles {
		install += " --set " + role + ".podAnnotations.standin/fake=yes"
	}
	u.run(install)
}

// mayDelete returns a command that succeeds if a StatefulSet could delete the pod.
func (u *user) mayDelete(pod string) string {
	return fmt.Sprintf("kubectl delete --raw '/api/v1/namespaces/%s/pods/%s?dryRun=All' >/dev/null", u.namespace, pod)
}

func TestNoUpdateOrRollbackStopsAPodWhileAnotherOfItsRoleIsDown(t *testing.T) {
	u := newUser(t, "guarded")
	u.installFakes()
	for _, role := range statefulRoles {
		set := "larkspur-" + role
		u.setReady(set+"-0", core.ConditionFalse)
		second, third := u.setReady(set+"-1", core.ConditionTrue), u.setReady(set+"-2", core.ConditionTrue)
		// The API server takes a second to load a policy.
		u.run("while " + u.mayDelete(third.Name) + "; do sleep 0.2; done")
		u.expectSpared(third, set, "kubectl rollout restart")

		u.setReady(set+"-0", core.ConditionTrue)
		u.awaitReplaced([]core.Pod{*third})
		third = u.setReady(set+"-2", core.ConditionTrue)
		u.awaitReplaced([]core.Pod{*second})
		u.setReady(set+"-1", core.ConditionFalse)
		u.expectSpared(third, set, "kubectl rollout undo")
		u.run("kubectl delete pod --wait=false " + third.Name) // by hand, any may go
	}
	// No controller runs, so this would fail if it waited for one.
	u.run(`helm upgrade larkspur deploy/helm --reset-then-reuse-values --set image="$NEW_IMAGE"`)
}

// The API server may keep showing a StatefulSet as it was when the policies were last removed.
func TestAnUnguardedStatefulSetsCountHoldsUpNoUpdate(t *testing.T) {
	u := newUser(t, "unguarded")
	u.installFakes()
	const set = "larkspur-registrar"
	u.run("kubectl wait --timeout 5m --for jsonpath='{.status.replicas}'=3 statefulset/" + set)
	for i := range 3 {
		u.setReady(fmt.Sprint(set, "-", i), core.ConditionTrue)
	}
	// A pod that is never made shows only in the count.
	u.run("kubectl delete serviceaccount larkspur-node && kubectl scale --replicas 4 statefulset/" + set)
	u.run("while " + u.mayDelete(set+"-2") + "; do sleep 0.2; done")
	u.run("kubectl annotate --overwrite statefulset/" + set + " larkspur/guarded=false")
	u.run("until " + u.mayDelete(set+"-2") + "; do sleep 0.2; done")
}
