package main

import (
	"fmt"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/netloop"
	"larkspur/internal/serve/worker"
	"larkspur/internal/serve/worker/oipbackend"
)

// share runs a machine that holds the model versions which the leader orders.
func (c *workerCmd) share(loop *netloop.Loop, t *catalog.Type, features int, o worker.Options) {
	if err := t.CheckSharedServer(); err != nil {
		c.fail(loop, fmt.Errorf("on a shared machine, %w", err))
		return
	}
	limitThreads(t.Slots)
	c.endIfOrphaned(loop, o, c.serverAttached)
	c.server = oipbackend.Share(loop, oipbackend.Sharing{
		Type: t, Names: c.names(""), Log: roleLog, Worker: o,
		Failed: func(err error) { c.fail(loop, err) },
		Trial: func(m *oipbackend.Model) (oipbackend.Trial, error) {
			if own := m.Features(); own > 0 && own != features { // the catalog and --trial-features describe only one model
				return oipbackend.Trial{Shopper: c.TrialShopper, Product: c.TrialProduct, Features: make([]float64, own)}, nil
			}
			return c.trial(m, features)
		},
	})
	c.notice.listen(loop, c.server.Warn)
}
