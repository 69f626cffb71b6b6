package standin

import (
	"fmt"
	"net/netip"
	"path/filepath"
	"sync"

	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
)

// kubelet runs the pods of every node.
type kubelet struct {
	api    API
	dir    string
	images map[string]Image
	lastIP netip.Addr // no address is used twice

	mu      sync.Mutex
	pods    map[types.UID]*pod  // ended ones too
	mishaps map[string][]string // by namespace
}

func newKubelet(api API, dir string, images map[string]Image) *kubelet {
	return &kubelet{
		api: api, dir: dir, images: images, lastIP: netip.MustParseAddr(bridgeIP), pods: map[types.UID]*pod{}, mishaps: map[string][]string{},
	}
}

// sync starts each pod that has just been given a node, and stops each that is being deleted.
func (k *kubelet) sync() error {
	listed, err := List[core.Pod](k.api, Pods, "")
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, spec := range listed {
		if spec.Spec.NodeName == "" {
			continue
		}
		p := k.pods[spec.UID]
		if p == nil {
			k.lastIP = k.lastIP.Next()
			p = newPod(k, &spec, k.lastIP.String(), filepath.Join(k.dir, spec.Namespace, spec.Name+"."+string(spec.UID)[:4]))
			k.pods[spec.UID] = p
			go p.run()
		}
		if spec.DeletionTimestamp != nil {
			p.markDeleted()
		}
	}
	return err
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
