package standin

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// remountEvery is how soon a change to a Secret or a ConfigMap shows in a pod. A real kubelet takes up to two minutes.
const remountEvery = 2 * time.Second

// pod is the life of one Pod, which run leads on a goroutine of its own.
type pod struct {
	*core.Pod
	kubelet *kubelet
	ip, dir string

	wanted      context.Context // ends when the Pod is deleted
	markDeleted context.CancelFunc
	alive       context.Context // ends with its last container
	markEnded   context.CancelFunc

	sandbox    *exec.Cmd    // holds the network namespace
	containers []*container // sidecars first
	reported   core.ConditionStatus
}

func newPod(k *kubelet, spec *core.Pod, ip, dir string) *pod {
	p := &pod{Pod: spec, kubelet: k, ip: ip, dir: dir}
	p.wanted, p.markDeleted = context.WithCancel(context.Background())
	p.alive, p.markEnded = context.WithCancel(context.Background())
	return p
}

func (p *pod) run() {
	p.connect()
	defer p.end()
	for p.mountVolumes() != nil { // a Secret may be made after its pod
		if !p.wait(time.Second) {
			return
		}
	}
	for _, spec := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		p.containers = append(p.containers, startContainer(p, spec))
	}
	for mounted := time.Now(); p.wait(syncEvery); {
		p.report()
		if time.Since(mounted) > remountEvery {
			mounted = time.Now()
			_ = p.mountVolumes() // without their sources, the files stay as they are
		}
	}
}

// wait reports whether the Pod is still wanted after some time.
func (p *pod) wait(d time.Duration) bool {
	select {
	case <-p.wanted.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// connect gives the pod a network namespace on the bridge. Once the pod has ended, packets to its address are lost.
func (p *pod) connect() {
	p.sandbox = exec.Command("sleep", "infinity")
	p.sandbox.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	check(p.sandbox.Start())
	pid := p.sandbox.Process.Pid
	ip(0, fmt.Sprintf("link add pod%d type veth peer name eth0 netns %d", pid, pid), fmt.Sprintf("link set pod%d master bridge0 up", pid))
	ip(pid, "link set lo up", "addr add "+p.ip+"/16 dev eth0", "link set eth0 up", "route add default via "+bridgeIP)
}

// end stops the containers within the grace period, the sidecars last, and then removes the Pod.
func (p *pod) end() {
	limit := time.Now().Add(time.Duration(*p.Spec.TerminationGracePeriodSeconds) * time.Second)
	for _, c := range slices.Backward(p.containers) {
		c.stop(limit)
	}
	p.markEnded()
	_ = p.sandbox.Process.Kill()
	_ = p.sandbox.Wait()
	now := meta.DeleteOptions{GracePeriodSeconds: new(int64(0)), Preconditions: &meta.Preconditions{UID: &p.UID}}
	if err := p.kubelet.api.client.Resource(Pods).Namespace(p.Namespace).Delete(context.Background(), p.Name, now); err != nil {
		fmt.Fprintln(os.Stderr, "stand-in:", err)
	}
}

// report tells the API server whether the pod is ready, if that has changed.
func (p *pod) report() {
	ready := core.ConditionTrue
	if slices.ContainsFunc(p.containers, func(c *container) bool { return !c.ready.Load() }) {
		ready = core.ConditionFalse
	}
	if ready == p.reported {
		return
	}
	status := core.PodStatus{
		Phase: core.PodRunning, PodIP: p.ip, PodIPs: []core.PodIP{{IP: p.ip}}, HostIP: bridgeIP,
		Conditions: []core.PodCondition{{Type: core.PodReady, Status: ready, LastTransitionTime: meta.Now()}},
	}
	patch := must(json.Marshal(map[string]any{"metadata": map[string]any{"uid": p.UID}, "status": status}))
	pods := p.kubelet.api.client.Resource(Pods).Namespace(p.Namespace)
	if _, err := pods.Patch(context.Background(), p.Name, types.StrategicMergePatchType, patch, meta.PatchOptions{}, "status"); err == nil {
		p.reported = ready
	}
}
