package uplink

import (
	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/internal/base/node/checked"
)

const (
	// KindOrders goes from the leader to a dispatcher that has had a config snapshot, and holds orders as JSON.
	KindOrders byte = 32
	// KindPassedOrders goes on from that dispatcher to a peer whose summaries it relays, and holds the same.
	KindPassedOrders byte = 91
)

// addressed are the orders for the shared machines of one cell.
type addressed struct {
	Peer   string         `json:"peer,omitempty"` // the cell's dispatcher, if that isn't the one that gets the frame
	Orders []config.Order `json:"orders"`
}

// SendOrders writes orders for the shared machines of a dispatcher's cell.
func SendOrders(c node.Conn, orders []config.Order) { RelayOrders(c, "", orders) }

// RelayOrders writes orders for the cell of a peer whose summaries the dispatcher relays.
func RelayOrders(c node.Conn, peer string, orders []config.Order) {
	checked.SendJSON(c, KindOrders, addressed{peer, orders})
}

// readOrders carries orders out, or passes them on. Each has a number, so one that comes late or twice does no harm, and the leader
// repeats one that is lost.
func (l *Link) readOrders(kind byte, body []byte) error {
	var o addressed
	if err := checked.ReadJSON(kind, body, &o); err != nil {
		return err
	}
	switch peer := l.relay.helped[o.Peer]; {
	case kind == KindOrders && !l.joined:
	case o.Peer == "" && l.opts.OnOrders != nil:
		l.opts.OnOrders(o.Orders)
	case kind == KindOrders && peer.conn != nil && peer.conn.Pending() < maxPassed:
		checked.SendJSON(peer.conn, KindPassedOrders, addressed{Orders: o.Orders})
	}
	return nil
}

// maxPassed bounds the bytes of orders that pile up for a frozen peer.
const maxPassed = 4 << 20
