package dispatch

import (
	"slices"

	"larkspur/internal/base/wire"
	"larkspur/internal/serve/modelconfig"
)

// tellConfig answers a wire.KindAskConfig from this cell's machines, or else from a cell that it passes that version's queries to.
// A relay's question goes no further, so none can go round in a circle.
func (c *client) tellConfig(body []byte) error {
	var m wire.ModelConfig
	if err := m.Parse(body); err != nil {
		return err
	}
	d, key := c.d, m.Key
	tell := func(stated string, ok bool) {
		if ok && !c.link.IsClosed() && c.conn.Pending() < wire.MaxConfigBytes { // otherwise the client asks again
			wire.ModelConfig{Key: key, Stated: stated}.Send(c.conn, wire.KindConfig)
		}
	}
	if slices.ContainsFunc(d.policy.served, func(m wire.Model) bool { return m.Key() == key }) {
		if d.configs == nil {
			d.configs = modelconfig.NewFetcher(d.env, d.askConfig)
		}
		d.configs.Get(key, tell)
	} else if d.relay.router != nil && !c.relay {
		d.relay.router.Config(key, tell)
	}
	return nil
}

// askConfig asks one of the machines that serve a version.
func (d *Dispatcher) askConfig(key uint64, attempt int) {
	for _, v := range d.policy.list {
		if len(v.machines) > 0 && v.target() == key {
			wire.ModelConfig{Key: key}.Send(v.machines[attempt%len(v.machines)].conn, wire.KindAskConfig)
			return
		}
	}
}

func (w *worker) hearConfig(body []byte) error {
	var m wire.ModelConfig
	err := m.Parse(body)
	if err == nil && w.d.configs != nil {
		w.d.configs.Hear(m)
	}
	return err
}
