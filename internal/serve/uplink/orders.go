package uplink

import (
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

// KindOrders goes from the leader to a dispatcher that has had a config snapshot: []config.Order as JSON.
const KindOrders byte = 32

// SendOrders writes orders for the shared machines of a dispatcher's cell.
func SendOrders(c node.Conn, orders []config.Order) { checked.SendJSON(c, KindOrders, orders) }

func (l *Link) readOrders(body []byte) {
	var orders []config.Order
	if err := checked.ReadJSON(KindOrders, body, &orders); err != nil {
		l.env.Log().Warn("refusing a controller's orders", "err", err)
		l.hangUp()
		return
	}
	if l.joined && l.opts.OnOrders != nil {
		l.opts.OnOrders(orders)
	}
}
