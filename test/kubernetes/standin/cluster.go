// Package standin runs a real Kubernetes control plane, and stands in for all that runs on its nodes: the kubelet, the
// container engine, the network, kube-proxy, the cluster's DNS and a provisioner of disks.
//
// It changes nothing outside the namespaces of the process that calls it, which must have its own for the network, mounts
// and process IDs. Each pod has its own network namespace and address. Each container runs as the pod's user, in a
// read-only copy of its image. Resource limits, seccomp and NetworkPolicies are not enforced.
package standin

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	meta "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/dynamic"
	"k8s.io/client-go/rest"
	"k8s.io/client-go/util/cert"
)

const (
	// bridgeIP is every node's address, the pods' gateway and their name server.
	bridgeIP    = "10.244.0.1"
	serviceCIDR = "10.96.0.0/16"
	apiServer   = "https://127.0.0.1:6443"
	kubeletPort = 10250
	// syncEvery is how often the stand-ins look at what the API server holds.
	syncEvery = 100 * time.Millisecond
)

// Zones has one node in each.
var Zones = []string{"zone-a", "zone-b", "zone-c"}

// Cluster is a running control plane with its nodes. It lasts as long as the process.
type Cluster struct {
	API
	dir               string
	token             string
	kubelet           *kubelet
	doorCert, doorKey []byte

	mu    sync.Mutex
	doors map[string]*Door // by namespace
}

// Start starts a control plane whose files are under dir, with nodes on which nothing runs yet. Its programs must be on the path.
// Like all of this package's set-up, it panics if it fails.
func Start(dir string) *Cluster {
	if interfaces := must(net.Interfaces()); os.Getpid() != 1 || interfaces[0].Flags&net.FlagUp != 0 {
		panic("the cluster needs new namespaces of its own: start it by test/kubernetes/run")
	}
	ip(0, "link set lo up", "link add bridge0 type bridge", "link set bridge0 address 02:00:00:00:00:01", "addr add "+bridgeIP+"/16 dev bridge0",
		"link set bridge0 up", "route add local "+serviceCIDR+" dev lo")
	c := &Cluster{dir: dir, token: rand.Text(), doors: map[string]*Door{}}
	var err error
	c.doorCert, c.doorKey, err = cert.GenerateSelfSignedCertKey(bridgeIP, nil, nil)
	check(err)
	writeFile(filepath.Join(dir, "door.crt"), c.doorCert)
	c.API = API{dynamic.NewForConfigOrDie(&rest.Config{
		Host: apiServer, BearerToken: c.token, TLSClientConfig: rest.TLSClientConfig{Insecure: true}, QPS: -1, // a timeout would cut the watches too
	})}
	c.startControlPlane()
	for _, zone := range Zones {
		check(c.Create(Nodes, newNode(zone)))
	}
	return c
}

// RunPods starts the stand-ins for all that runs on the nodes.
func (c *Cluster) RunPods(images map[string]Image) {
	c.kubelet = newKubelet(c, images)
	go c.kubelet.serve()
	Mirror(context.Background(), c.API, Pods, "", c.kubelet.follow)
	every(newServices(c.API).sync)
	claims := Mirror[core.PersistentVolumeClaim](context.Background(), c.API, Claims, "", nil)
	every(func() error { return c.provision(claims()) })
}

func (c *Cluster) startControlPlane() {
	key := x509.MarshalPKCS1PrivateKey(must(rsa.GenerateKey(rand.Reader, 2048)))
	writeFile(filepath.Join(c.dir, "sa.key"), pem.EncodeToMemory(&pem.Block{Type: "RSA PRIVATE KEY", Bytes: key}))
	writeFile(filepath.Join(c.dir, "tokens.csv"), []byte(c.token+",admin,admin,system:masters\n"))
	c.run("etcd", "--data-dir=etcd --unsafe-no-fsync")
	c.run("kube-apiserver", `--etcd-servers=http://127.0.0.1:2379 --cert-dir=certs --bind-address=127.0.0.1 --advertise-address=`+bridgeIP+`
		--token-auth-file=tokens.csv --authorization-mode=RBAC --service-cluster-ip-range=`+serviceCIDR+`
		--service-account-key-file=sa.key --service-account-signing-key-file=sa.key --service-account-issuer=https://kubernetes.default.svc
		--feature-gates=PodTopologyLabelsAdmission=true --disable-admission-plugins=TaintNodesByCondition`)
	for limit := time.Now().Add(5 * time.Minute); ; time.Sleep(syncEvery) {
		_, err := Get[core.Service](c.API, Services, "default", "kubernetes")
		if err == nil {
			break
		}
		if time.Now().After(limit) {
			panic(fmt.Sprint("the API server didn't start: ", err))
		}
	}
	client := "--leader-elect=false --secure-port=0 --kube-api-qps=500 --kube-api-burst=500 --kubeconfig=" + c.Kubeconfig("default")
	c.run("kube-scheduler", client)
	// The nodes send no heartbeats, so nothing may judge them by those.
	c.run("kube-controller-manager", client+` --service-account-private-key-file=sa.key --root-ca-file=door.crt --flex-volume-plugin-dir=flex
		--controllers=*,-node-lifecycle-controller --pvclaimbinder-sync-period=1s`)
}

func (c *Cluster) run(program, flags string) {
	cmd := exec.Command(program, strings.Fields(flags)...)
	log := must(os.Create(filepath.Join(c.dir, program+".log")))
	cmd.Dir, cmd.Stdout, cmd.Stderr = c.dir, log, log
	check(cmd.Start())
}

// Kubeconfig returns the path of an administrator's kubeconfig, whose current namespace is the given one.
func (c *Cluster) Kubeconfig(namespace string) string {
	path := filepath.Join(c.dir, namespace+".kubeconfig")
	writeFile(path, fmt.Appendf(nil, `apiVersion: v1
kind: Config
current-context: test
contexts: [{name: test, context: {cluster: test, user: admin, namespace: %s}}]
clusters: [{name: test, cluster: {server: %q, insecure-skip-tls-verify: true}}]
users: [{name: admin, user: {token: %s}}]
`, namespace, apiServer, c.token))
	return path
}

// Logs returns what each container that has ever run in a namespace wrote, by POD.UID.CONTAINER.
func (c *Cluster) Logs(namespace string) map[string]string {
	logs := map[string]string{}
	for _, path := range must(filepath.Glob(filepath.Join(c.kubelet.dir, namespace, "*", "*.log"))) {
		logs[filepath.Base(filepath.Dir(path))+"."+strings.TrimSuffix(filepath.Base(path), ".log")] = string(must(os.ReadFile(path)))
	}
	return logs
}

// Mishaps lists what a healthy release never does to its kubelet: exit unasked, fail a liveness probe, or outstay a grace period.
func (c *Cluster) Mishaps(namespace string) []string {
	c.kubelet.mu.Lock()
	defer c.kubelet.mu.Unlock()
	return c.kubelet.mishaps[namespace]
}

// FewestRunning returns the fewest of some pods of a namespace whose containers ran at once, since a time.
func (c *Cluster) FewestRunning(namespace string, counts func(*core.Pod) bool, since time.Time) int {
	c.kubelet.mu.Lock()
	defer c.kubelet.mu.Unlock()
	running, fewest := 0, math.MaxInt
	for _, change := range c.kubelet.changes {
		if change.pod.Namespace == namespace && counts(change.pod) {
			if change.at.After(since) {
				fewest = min(fewest, running)
			}
			running += change.by
		}
	}
	return min(fewest, running)
}

func newNode(zone string) *core.Node {
	name := "node-" + zone
	size := core.ResourceList{"cpu": resource.MustParse("64"), "memory": resource.MustParse("256Gi"), "pods": resource.MustParse("2000")}
	return &core.Node{
		TypeMeta:   meta.TypeMeta{APIVersion: "v1", Kind: "Node"},
		ObjectMeta: meta.ObjectMeta{Name: name, Labels: map[string]string{core.LabelTopologyZone: zone, core.LabelHostname: name}},
		Status: core.NodeStatus{
			Capacity: size, Allocatable: size, Conditions: []core.NodeCondition{{Type: core.NodeReady, Status: core.ConditionTrue}},
			Addresses:       []core.NodeAddress{{Type: core.NodeInternalIP, Address: bridgeIP}},
			DaemonEndpoints: core.NodeDaemonEndpoints{KubeletEndpoint: core.DaemonEndpoint{Port: kubeletPort}},
		},
	}
}

// provision gives each new claim a volume, which is an empty folder.
func (c *Cluster) provision(claims []*core.PersistentVolumeClaim) error {
	for _, claim := range claims {
		dir := filepath.Join(c.dir, "volumes", string(claim.UID))
		if _, missing := os.Stat(dir); missing == nil {
			continue
		}
		err := c.Create(Volumes, &core.PersistentVolume{
			TypeMeta: meta.TypeMeta{APIVersion: "v1", Kind: "PersistentVolume"}, ObjectMeta: meta.ObjectMeta{Name: "pvc-" + string(claim.UID)},
			Spec: core.PersistentVolumeSpec{
				Capacity: claim.Spec.Resources.Requests, AccessModes: claim.Spec.AccessModes,
				ClaimRef:               &core.ObjectReference{Namespace: claim.Namespace, Name: claim.Name, UID: claim.UID},
				PersistentVolumeSource: core.PersistentVolumeSource{HostPath: &core.HostPathVolumeSource{Path: dir}},
			},
		})
		if err != nil {
			return err
		}
		check(os.MkdirAll(dir, 0o755))
	}
	return nil
}

// every calls sync again and again, on a goroutine of its own.
func every(sync func() error) {
	go func() {
		for range time.Tick(syncEvery) {
			if err := sync(); err != nil {
				fmt.Fprintln(os.Stderr, "stand-in:", err)
			}
		}
	}()
}

// ip runs commands of ip(8) in a process's network namespace, or for 0, in this one.
func ip(pid int, commands ...string) {
	line := []string{"ip", "-batch", "-"}
	if pid != 0 {
		line = append([]string{"nsenter", "--net", "--target", fmt.Sprint(pid)}, line...)
	}
	cmd := exec.CommandContext(context.Background(), line[0], line[1:]...)
	cmd.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	if out, err := cmd.CombinedOutput(); err != nil {
		panic(fmt.Sprintf("ip %q: %v: %s", commands, err, out))
	}
}

func writeFile(path string, content []byte) {
	check(os.MkdirAll(filepath.Dir(path), 0o755))
	check(os.WriteFile(path, content, 0o600))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}
