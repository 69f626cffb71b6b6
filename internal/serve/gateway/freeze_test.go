package gateway

import "sync"

// FreezeFronts has no socket read until thaw is called.
func (g *Gateway) FreezeFronts() (thaw func()) {
	var frozen sync.WaitGroup
	thawed := make(chan struct{})
	for _, f := range g.fronts {
		frozen.Add(1)
		f.loop.Post(func() {
			frozen.Done()
			<-thawed
		})
	}
	frozen.Wait()
	return func() { close(thawed) }
}
