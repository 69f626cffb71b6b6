package standin

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"sync"
	"time"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// kubelet runs the pods of every node.
type kubelet struct {
	api    API
	door   func(namespace string) *Door
	remove func(*core.Pod)
	dir    string
	images map[string]Image
	lastIP netip.Addr // no address is used twice

	mu      sync.Mutex
	pods    map[types.UID]*pod  // ended ones too
	mishaps map[string][]string // by namespace
	changes []change            // in order
}

// change is the start of a pod's containers, or their end.
type change struct {
	pod *core.Pod
	at  time.Time
	by  int // the number of pods that run
}

func newKubelet(c *Cluster, images map[string]Image) *kubelet {
	return &kubelet{
		api: c.API, door: c.Door, remove: c.Remover(), dir: filepath.Join(c.dir, "pods"), images: images,
		lastIP: netip.MustParseAddr(bridgeIP), pods: map[types.UID]*pod{}, mishaps: map[string][]string{},
	}
}

// follow starts a pod that has just been given a node, and stops one that is being deleted. A later deletion can shorten the grace period.
func (k *kubelet) follow(spec *core.Pod, gone bool) {
	if spec.Spec.NodeName == "" {
		return
	}
	if spec.Annotations[fakeAnnotation] != "" {
		k.followFake(spec, gone)
		return
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	p := k.pods[spec.UID]
	if p == nil {
		k.lastIP = k.lastIP.Next()
		p = newPod(k, spec, k.lastIP.String(), filepath.Join(k.dir, spec.Namespace, spec.Name+"."+string(spec.UID)[:4]))
		k.pods[spec.UID] = p
		go p.run()
	}
	if gone {
		p.deleteWithin(0)
	} else if grace := spec.DeletionGracePeriodSeconds; grace != nil {
		p.deleteWithin(time.Duration(*grace) * time.Second)
	}
}

// find returns the pod of that name that hasn't ended, or nil.
func (k *kubelet) find(namespace, name string) *pod {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.pods {
		if p.Namespace == namespace && p.Name == name && p.alive.Err() == nil {
			return p
		}
	}
	return nil
}

func (k *kubelet) noteMishap(p *pod, what string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.mishaps[p.Namespace] = append(k.mishaps[p.Namespace], fmt.Sprintf("%s: %s", p.Name, what))
}

func (k *kubelet) noteChange(p *pod, by int) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.changes = append(k.changes, change{p.Pod, time.Now(), by})
}
