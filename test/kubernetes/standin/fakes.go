package standin

import core "k8s.io/api/core/v1"

// fakeAnnotation makes a Pod a fake, which gets a node and runs nothing.
const fakeAnnotation = "standin/fake"

// Remover returns a function that has a Pod removed soon, for those that end by the thousand.
func (api API) Remover() func(*core.Pod) {
	ended := make(chan *core.Pod, 10_000)
	for range 16 {
		go func() {
			for pod := range ended {
				api.Remove(pod)
			}
		}()
	}
	return func(pod *core.Pod) { ended <- pod }
}

// followFake ends a fake as soon as it is deleted.
func (k *kubelet) followFake(pod *core.Pod, gone bool) {
	if grace := pod.DeletionGracePeriodSeconds; !gone && grace != nil && *grace > 0 {
		k.remove(pod)
	}
}
