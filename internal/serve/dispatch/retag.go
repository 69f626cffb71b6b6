package dispatch

import "larkspur/internal/base/catalog"

// untagWorkers gives a machine its plain type if a new catalog has that in place of its version's own, as when the models begin to
// share machines. Every worker of the cluster would otherwise be dropped at the same instant, and have to join again.
func (d *Dispatcher) untagWorkers(c *catalog.Catalog) {
	for _, w := range d.workers {
		plain, tag := catalog.Untagged(w.config.Type)
		if tag == "" || c.Find(w.config.Type) != nil || c.Find(plain) == nil {
			continue
		}
		w.config.Type, w.usage = plain, d.tally.UsageOf(plain)
		if w.machine != nil && !w.left {
			d.tally.Changed(&w.config)
		}
	}
}
