package gateway

import (
	"sync"

	"larkspur/internal/base/process"
)

// FreezeFronts has no socket read until thaw is called.
func (g *Gateway) FreezeFronts() (thaw func()) {
	apart := make(chan struct{})
	g.env.Post(func() { // each front keeps a thread of its own from now on
		g.threads.set(len(g.fronts))
		g.threads.fronts = nil
		close(apart)
	})
	<-apart
	g.onFronts(func(*front) {})
	type virtualLoop interface{ Hold(on bool) }
	if _, isVirtual := g.fronts[0].loop.(virtualLoop); isVirtual {
		g.onFronts(func(f *front) { f.loop.(virtualLoop).Hold(true) })
		return func() {
			g.process.Go(func() {
				for _, f := range g.fronts {
					f.loop.(virtualLoop).Hold(false)
				}
			})
		}
	}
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

// CloseAndWait returns once the fronts have ended, and so have closed their sockets.
func (g *Gateway) CloseAndWait() {
	ended := make(chan struct{})
	g.process.Go(func() {
		g.Close()
		for _, f := range g.fronts {
			f.loop.NewSignal().Wait(process.Forever) // only the loop's end wakes it
		}
		close(ended)
	})
	<-ended
}
