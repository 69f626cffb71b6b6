package standin

import (
	"context"
	"encoding/json"
	"fmt"
	"os/exec"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	core "k8s.io/api/core/v1"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
)

// remountEvery is how soon a change to a Secret or a ConfigMap shows in a pod. A real kubelet takes up to two minutes.
const remountEvery = 2 * time.Second

// bootAnnotation delays the start of a pod's containers, as pulling an image would.
const bootAnnotation = "standin/boot"

// pod is the life of one Pod, which run leads on a goroutine of its own.
type pod struct {
	*core.Pod
	kubelet *kubelet
	ip, dir string

	wanted      context.Context // ends when the Pod is deleted
	markDeleted context.CancelFunc
	alive       context.Context // ends with its last container
	markEnded   context.CancelFunc
	grace       context.Context // ends with its grace period
	endGrace    context.CancelFunc
	// cutShort says that it was deleted with less than its own grace period, so that a kill is no mishap.
	cutShort atomic.Bool
	token    string // of its service account, once it has been mounted

	sandbox    *exec.Cmd    // holds the network namespace
	containers []*container // init containers first
	reported   core.ConditionStatus
}

func newPod(k *kubelet, spec *core.Pod, ip, dir string) *pod {
	p := &pod{Pod: spec, kubelet: k, ip: ip, dir: dir}
	p.wanted, p.markDeleted = context.WithCancel(context.Background())
	p.alive, p.markEnded = context.WithCancel(context.Background())
	p.grace, p.endGrace = context.WithCancel(context.Background())
	return p
}

func (p *pod) run() {
	p.connect()
	defer p.end()
	if boot, given := p.Annotations[bootAnnotation]; given && !p.wait(must(time.ParseDuration(boot))) {
		return
	}
	for p.mountVolumes() != nil { // a Secret may be made after its pod
		if !p.wait(time.Second) {
			return
		}
	}
	p.kubelet.noteChange(p, 1)
	for _, spec := range slices.Concat(p.Spec.InitContainers, p.Spec.Containers) {
		c := startContainer(p, spec)
		p.containers = append(p.containers, c)
		if c.runsFirst() {
			<-c.exited
		}
	}
	for mounted := time.Now(); p.wait(syncEvery) && !p.finished(); {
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

// deleteWithin stops the containers, and kills those that are left after a grace period.
func (p *pod) deleteWithin(grace time.Duration) {
	if grace < time.Duration(*p.Spec.TerminationGracePeriodSeconds)*time.Second {
		p.cutShort.Store(true)
	}
	if grace == 0 {
		p.endGrace()
	}
	time.AfterFunc(grace, p.endGrace)
	p.markDeleted()
}

// end stops the containers, the sidecars last, and removes the Pod once it has been deleted.
func (p *pod) end() {
	for _, c := range slices.Backward(p.containers) {
		c.stop()
	}
	if len(p.containers) > 0 {
		p.kubelet.noteChange(p, -1)
	}
	p.markEnded()
	_ = p.sandbox.Process.Kill()
	_ = p.sandbox.Wait()
	phase := core.PodSucceeded
	if slices.ContainsFunc(p.containers, func(c *container) bool { return !c.process.ProcessState.Success() }) {
		phase = core.PodFailed
	}
	p.setStatus(phase, core.ConditionFalse)
	<-p.wanted.Done()
	p.kubelet.api.Remove(p.Pod)
}

// finished reports whether the main container has exited, and isn't to be restarted.
func (p *pod) finished() bool {
	select {
	case <-p.containers[len(p.containers)-1].exited:
		return p.Spec.RestartPolicy == core.RestartPolicyNever
	default:
		return false
	}
}

// report tells the API server whether the pod is ready, if that has changed.
func (p *pod) report() {
	ready := core.ConditionTrue
	if slices.ContainsFunc(p.containers, func(c *container) bool { return !c.ready.Load() && !c.runsFirst() }) {
		ready = core.ConditionFalse
	}
	if ready != p.reported {
		p.setStatus(core.PodRunning, ready)
	}
}

func (p *pod) setStatus(phase core.PodPhase, ready core.ConditionStatus) {
	status := core.PodStatus{
		Phase: phase, PodIP: p.ip, PodIPs: []core.PodIP{{IP: p.ip}}, HostIP: bridgeIP,
		Conditions: []core.PodCondition{{Type: core.PodReady, Status: ready, LastTransitionTime: meta.Now()}},
	}
	patch := must(json.Marshal(map[string]any{"metadata": map[string]any{"uid": p.UID}, "status": status}))
	pods := p.kubelet.api.Resource(Pods).Namespace(p.Namespace)
	if _, err := pods.Patch(context.Background(), p.Name, types.StrategicMergePatchType, patch, meta.PatchOptions{}, "status"); err == nil {
		p.reported = ready
	}
}
