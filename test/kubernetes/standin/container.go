package standin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	batch "k8s.io/api/batch/v1"
	core "k8s.io/api/core/v1"
)

// container is one run of a container. One that exits unasked isn't restarted, and is a mishap unless it is a Job's.
type container struct {
	core.Container
	pod      *pod
	process  *exec.Cmd
	exited   chan struct{}
	started  atomic.Bool
	stopping atomic.Bool
	ready    atomic.Bool
}

func startContainer(p *pod, spec core.Container) *container {
	c := &container{Container: spec, pod: p, exited: make(chan struct{})}
	check(os.MkdirAll(p.dir, 0o755))
	log := must(os.Create(filepath.Join(p.dir, c.Name+".log")))
	defer log.Close()
	c.process = exec.Command("/proc/self/exe")
	c.process.Env = []string{jailVariable + "=" + string(must(json.Marshal(c.jail())))}
	c.process.Stdout, c.process.Stderr = log, log
	c.process.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWPID | syscall.CLONE_NEWUTS}
	check(c.process.Start())
	began := time.Now()
	go func() {
		err := c.process.Wait()
		isJob := p.Labels[batch.JobNameLabel] != "" // whose command rightly fails if it is refused or interrupted
		expected := c.stopping.Load() || isJob
		if c.runsFirst() || len(p.OwnerReferences) == 0 { // the user makes a pod by hand to run one command
			expected = err == nil
		}
		stoppedBadly := func() bool { return err != nil && !isJob && c.stopping.Load() && !p.cutShort.Load() }
		if !expected || (stoppedBadly() && !c.wasStoppedBeforeMain(began, log.Name())) {
			p.kubelet.noteMishap(p, fmt.Sprintf("%s exited: %v", c.Name, err))
		}
		c.ready.Store(false)
		close(c.exited)
	}()
	go c.probe()
	return c
}

// wasStoppedBeforeMain reports whether SIGTERM ended it before its own code could handle that. Go's runtime then exits with 2 and
// says nothing, since the signal can't kill process 1. Only a container with no startup probe to wait for is stopped so early.
func (c *container) wasStoppedBeforeMain(began time.Time, log string) bool {
	const slowestStart = 10 * time.Second
	info, err := os.Stat(log)
	saidNothing := err == nil && info.Size() == 0
	return c.StartupProbe == nil && c.process.ProcessState.ExitCode() == 2 && saidNothing && time.Since(began) < slowestStart
}

// runsFirst reports whether it is an init container that must end before the next one starts.
func (c *container) runsFirst() bool {
	return c.RestartPolicy == nil && slices.ContainsFunc(c.pod.Spec.InitContainers, func(init core.Container) bool { return init.Name == c.Name })
}

// jail describes the container's process, and makes its root folder.
func (c *container) jail() jail {
	p := c.pod
	image, pulled := p.kubelet.images[c.Image]
	if !pulled {
		panic("no such image: " + c.Image)
	}
	j := jail{
		Root: filepath.Join(p.dir, c.Name), Hostname: p.Name, SandboxPID: p.sandbox.Process.Pid, Env: slices.Clone(image.Env),
		User: int(*p.Spec.SecurityContext.RunAsUser), Group: int(*p.Spec.SecurityContext.RunAsGroup), FSGroup: p.fsGroup(),
	}
	check(exec.Command("cp", "--archive", "--link", image.Root, j.Root).Run())
	resolver := filepath.Join(j.Root, "etc/resolv.conf")
	writeFile(resolver, fmt.Appendf(nil, "nameserver %s\nsearch %s.svc.cluster.local svc.cluster.local cluster.local\noptions ndots:5\n", bridgeIP, p.Namespace))
	check(os.Chmod(resolver, 0o644))
	for _, m := range c.VolumeMounts {
		j.Mounts = append(j.Mounts, mount{From: p.volumeDir(m.Name), To: m.MountPath, ReadOnly: m.ReadOnly})
	}
	j.Env = append(j.Env, "KUBERNETES_SERVICE_HOST="+bridgeIP, fmt.Sprint("KUBERNETES_SERVICE_PORT=", p.kubelet.door(p.Namespace).addr.Port))
	var references []string
	for _, v := range c.Env {
		value := c.valueOf(v)
		j.Env, references = append(j.Env, v.Name+"="+value), append(references, "$("+v.Name+")", value)
	}
	command := c.Command
	if command == nil {
		command = image.Entrypoint
	}
	for _, word := range slices.Concat(command, c.Args) {
		j.Command = append(j.Command, strings.NewReplacer(references...).Replace(word))
	}
	return j
}

var keyPath = regexp.MustCompile(`^metadata\.\w+\['(.+)'\]$`)

func (c *container) valueOf(v core.EnvVar) string {
	p := c.pod
	switch from := v.ValueFrom; {
	case from == nil:
		return v.Value
	case from.SecretKeyRef != nil:
		return string(must(Get[core.Secret](p.kubelet.api, Secrets, p.Namespace, from.SecretKeyRef.Name)).Data[from.SecretKeyRef.Key])
	case from.FieldRef.FieldPath == "metadata.name":
		return p.Name
	case from.FieldRef.FieldPath == "spec.nodeName":
		return p.Spec.NodeName
	case from.FieldRef.FieldPath == "status.podIP":
		return p.ip
	case strings.HasPrefix(from.FieldRef.FieldPath, "metadata.annotations"):
		return p.Annotations[keyPath.FindStringSubmatch(from.FieldRef.FieldPath)[1]]
	default:
		return p.Labels[keyPath.FindStringSubmatch(from.FieldRef.FieldPath)[1]]
	}
}

// probe runs the container's probes, with their periods and thresholds, until the Pod is deleted.
func (c *container) probe() {
	if c.ReadinessProbe == nil {
		c.ready.Store(true)
		return
	}
	for !c.passes(c.StartupProbe) {
		if !c.pod.wait(time.Duration(c.StartupProbe.PeriodSeconds) * time.Second) {
			return
		}
	}
	c.started.Store(true)
	go c.repeat(c.LivenessProbe, func(live bool) {
		if !live {
			c.pod.kubelet.noteMishap(c.pod, c.Name+" failed its liveness probe")
		}
	})
	c.repeat(c.ReadinessProbe, c.ready.Store)
}

func (c *container) repeat(probe *core.Probe, verdict func(bool)) {
	for failures := int32(0); ; {
		failures++
		if c.passes(probe) {
			failures = 0
		}
		if failures == 0 || failures >= probe.FailureThreshold {
			verdict(failures == 0)
		}
		if !c.pod.wait(time.Duration(probe.PeriodSeconds) * time.Second) {
			return
		}
	}
}

func (c *container) passes(probe *core.Probe) bool {
	port := probe.HTTPGet.Port.IntVal
	for _, named := range c.Ports {
		if named.Name == probe.HTTPGet.Port.StrVal {
			port = cmp.Or(port, named.ContainerPort)
		}
	}
	client := http.Client{Timeout: time.Duration(probe.TimeoutSeconds) * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	response, err := client.Get("http://" + net.JoinHostPort(c.pod.ip, fmt.Sprint(port)) + probe.HTTPGet.Path)
	return err == nil && response.Body.Close() == nil && response.StatusCode < http.StatusBadRequest
}

// awaitStart returns once the container has passed its startup probe, or can't. Until then it may not have set up its signals.
func (c *container) awaitStart() {
	for c.StartupProbe != nil && !c.pod.cutShort.Load() && !c.started.Load() && !c.passes(c.StartupProbe) {
		select {
		case <-c.exited:
			return
		case <-c.pod.grace.Done():
			return
		case <-time.After(syncEvery):
		}
	}
}

func (c *container) stop() {
	c.awaitStart()
	c.stopping.Store(true)
	if c.pod.grace.Err() == nil {
		_ = c.process.Process.Signal(syscall.SIGTERM) // it may have exited
	}
	select {
	case <-c.exited:
	case <-c.pod.grace.Done():
		_ = c.process.Process.Kill()
		<-c.exited
	}
}
