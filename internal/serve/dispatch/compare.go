package dispatch

import (
	"errors"

	"larkspur/internal/base/config"
	"larkspur/internal/serve/compare"
)

// compared lists the machines of a version that take part in comparisons of their scores.
func (d *Dispatcher) compared(key uint64) (machines []compare.Machine) {
	for _, w := range d.workers {
		if w.compares && w.vouching == vouched && w.config.State == config.Serving && w.config.Model.Key() == key {
			machines = append(machines, compare.Machine{Conn: w.conn, Type: w.config.Type})
		}
	}
	return machines
}

func (w *worker) hearComparison(body []byte) error {
	return w.d.judge.FromWorker(compare.Machine{Conn: w.conn, Type: w.config.Type}, w.config.Model.Key(), body)
}

func (c *client) hearComparison(body []byte) error {
	if !c.gateway {
		return errors.New("only a dispatcher may compare scores")
	}
	return c.d.judge.FromJudge(c.conn, body)
}
