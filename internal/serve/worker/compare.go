package worker

import (
	"encoding/json"

	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// Comparer compares a machine's scores with those of its version's other machines. See package compare.
type Comparer interface {
	// Compare takes a dispatcher's step. send, which must be called on the node's goroutine, leads back to that dispatcher.
	Compare(c wire.Comparison, send func(wire.Comparison))
}

func (l *link) compare(body []byte) error {
	var c wire.Comparison
	if err := json.Unmarshal(body, &c); err != nil {
		return err
	}
	if with := l.w.options.Comparer; with != nil {
		with.Compare(c, func(reply wire.Comparison) { node.SendJSON(l.conn, wire.KindCompare, reply) })
	}
	return nil
}
