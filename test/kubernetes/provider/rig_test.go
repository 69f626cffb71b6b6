// Package provider_test tests the provider of Pods against a real API server, scheduler and controller manager. The Pods are
// fakes: they get a node, and run nothing. Start it by ../run.
package provider_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	core "k8s.io/api/core/v1"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/base/node"
	"larkspur/internal/control/provider"
	"larkspur/internal/control/provider/pods"
	"larkspur/test/kubernetes/standin"
)

const (
	price    = catalog.Dollar / 10
	patience = 5 * time.Minute
	// taint announces a node's end, with a notice of taintNotice.
	taint, taintNotice = "example.com/ending", 90 * time.Second
)

// setUp is in each test's namespace: the owners of two clusters, and a template.
const setUp = `
{apiVersion: v1, kind: ConfigMap, metadata: {name: ours}}
---
{apiVersion: v1, kind: ConfigMap, metadata: {name: theirs}}
---
{apiVersion: v1, kind: ServiceAccount, metadata: {name: worker}}
---
apiVersion: v1
kind: PodTemplate
metadata: {name: box, annotations: {larkspur/usd-per-hour: "0.1"}}
template:
  spec:
    serviceAccountName: worker
    terminationGracePeriodSeconds: 120
    containers: [{name: worker, image: "registry.invalid/{model}:{version}"}]
`

var (
	cluster    *standin.Cluster
	namespaces atomic.Int64
)

func TestMain(m *testing.M) {
	if os.Getenv("RELEASE") == "" {
		fmt.Println("skipped: start these tests by test/kubernetes/run")
		return
	}
	dir, err := os.MkdirTemp(os.Getenv("RELEASE"), "provider-")
	if err != nil {
		panic(err)
	}
	cluster = standin.Start(dir)
	// A fake Pod ends as soon as it is released, and outlasts the test if it is deleted with its whole grace period.
	remove := cluster.Remover()
	standin.Mirror(context.Background(), cluster.API, standin.Pods, "", func(pod *core.Pod, gone bool) {
		if grace := pod.DeletionGracePeriodSeconds; !gone && grace != nil && *grace > 0 && *grace < 10 && pod.Labels["stuck"] == "" {
			remove(pod)
		}
	})
	m.Run()
}

// rig is a namespace, and a provider for the cluster "ours" in it.
type rig struct {
	*testing.T
	*pods.Provider
	namespace, kubeconfig string
	loop                  *netloop.Loop
	door                  *standin.Door
	// skipped is how far the providers' clock has been put forward.
	skipped atomic.Int64
}

// clock is a node whose time a test can skip.
type clock struct {
	*netloop.Loop
	skipped *atomic.Int64
}

func (c clock) Now() time.Duration { return c.Loop.Now() + time.Duration(c.skipped.Load()) }

func newRig(t *testing.T) *rig {
	t.Parallel()
	r := &rig{T: t, namespace: fmt.Sprint("test-", namespaces.Add(1))}
	r.kubeconfig, r.door = cluster.Kubeconfig(r.namespace), cluster.Door(r.namespace)
	r.shell("kubectl create -f - <<'END'\n---\n{apiVersion: v1, kind: Namespace, metadata: {name: " + r.namespace + "}}\n---" + setUp + "END")
	var err error
	r.loop, err = netloop.New(netloop.Options{Self: node.Peer{Role: node.Controller, Name: "caller"}, Log: slog.New(slog.DiscardHandler)})
	r.check(err)
	go func() { _ = r.loop.Run(t.Context()) }()
	r.Provider = r.newProvider("ours")
	return r
}

func (r *rig) newProvider(owner string) *pods.Provider {
	options := pods.Options{Namespace: r.namespace, Owner: owner, Hold: time.Hour, Taints: map[string]time.Duration{taint: taintNotice}}
	p, err := pods.New(r.Context(), clock{r.loop, &r.skipped}, cluster.Through(r.door), options)
	r.check(err)
	return p
}

// changeLeader goes on with a provider that knows nothing yet.
func (r *rig) changeLeader() {
	old := r.Provider
	r.loop.Post(func() { old.Watch(nil) })
	r.Provider = r.newProvider("ours")
}

func (r *rig) check(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) shell(script string) string {
	r.Helper()
	shell := exec.CommandContext(r.Context(), "bash", "-ec", script)
	shell.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + os.Getenv("RELEASE"), "KUBECONFIG=" + r.kubeconfig}
	out, err := shell.CombinedOutput()
	if err != nil {
		r.Fatalf("%s: %v: %s", script, err, out)
	}
	return strings.TrimSpace(string(out))
}

func (r *rig) await(what string, happened func() bool) {
	r.Helper()
	for limit := time.Now().Add(patience); !happened(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(limit) {
			r.Fatal("gave up waiting for ", what)
		}
	}
}

func (r *rig) pods() []core.Pod {
	all, err := standin.List[core.Pod](cluster.API, standin.Pods, r.namespace)
	r.check(err)
	return all
}

// running names the machines of the Pods that the scheduler may place.
func (r *rig) running() (names []string) {
	for _, pod := range r.pods() {
		if len(pod.Spec.SchedulingGates) == 0 {
			names = append(names, pod.Labels["larkspur/machine"])
		}
	}
	return names
}

func (r *rig) awaitNodes() {
	r.await("every Pod to have a node", func() bool {
		return !slices.ContainsFunc(r.pods(), func(pod core.Pod) bool { return pod.Spec.NodeName == "" })
	})
}

func request(token string, machines int) provider.Request {
	r := provider.Request{Token: token, Type: "box", InstanceTypes: []string{"box"}, MaxPrice: price}
	for i := range machines {
		r.Machines = append(r.Machines, provider.Machine{Name: fmt.Sprint(token, "-", i), Seat: i})
	}
	return r
}

// once makes one call on the node's goroutine.
func once[T any](r *rig, call func(done func(T, error))) (result T, err error) {
	ended := make(chan struct{})
	r.loop.Post(func() {
		call(func(got T, failure error) {
			result, err = got, failure
			close(ended)
		})
	})
	<-ended
	return result, err
}

// repeated makes a call until it is answered, as a controller does. The answer must be a success.
func repeated[T any](r *rig, call func(done func(T, error))) (result T) {
	r.Helper()
	var err error
	r.await("an answer", func() bool {
		result, err = once(r, call)
		return !errors.Is(err, provider.ErrNoReply)
	})
	r.check(err)
	return result
}

func (r *rig) launch(request provider.Request) provider.Outcome {
	r.Helper()
	return repeated(r, func(done func(provider.Outcome, error)) { r.Launch(request, node.Never, done) })
}

func (r *rig) release(ids ...string) (ended []string) {
	r.Helper()
	return repeated(r, func(done func([]string, error)) { r.Release(ids, done) })
}

func (r *rig) releaseAll(ids ...string) {
	r.Helper()
	r.await("the release", func() bool { return len(r.release(ids...)) == len(ids) })
}

func (r *rig) list() (all []provider.Instance) {
	r.Helper()
	for name := ""; ; {
		page := repeated(r, func(done func(provider.Page, error)) { r.List(name, done) })
		all, name = append(all, page.Instances...), page.Next
		if name == "" {
			return all
		}
	}
}

// lead starts the watches, and returns their notices.
func (r *rig) lead() chan provider.Notice {
	notices := make(chan provider.Notice, 10_000)
	p := r.Provider
	r.loop.Post(func() { p.Watch(func(n provider.Notice) { notices <- n }) })
	return notices
}

func (r *rig) expectNotice(notices chan provider.Notice, id string, most time.Duration) {
	r.Helper()
	r.await("a notice", func() bool { return len(notices) > 0 })
	if n := <-notices; n.ID != id || n.Left > most || n.Left < most-time.Minute {
		r.Fatalf("the notice is %+v, and not %v for %s", n, most, id)
	}
}
