package gateway

import (
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/serve/xds"
)

// cancellingLooks is for how many looks a gateway names a host that has cancelled a call. They outlast the gap between two heartbeats.
const cancellingLooks = 8

// cancels finds the calls that a gRPC caller has cancelled with no success near them, for which its library may eject this gateway.
type cancels struct {
	succeeded time.Duration // when a call last did
	pending   bool          // one has been cancelled since
	lone      node.Timer
}

// Cancelled implements httploop.Handler.
func (c *conn) Cancelled() {
	if c.listener != c.front.g.grpc || !c.known.Load() {
		return
	}
	if c.cancels.lone == nil {
		host := c.hostBits()
		c.cancels.lone = c.front.loop.NewTimer(func() {
			if c.cancels.pending {
				c.front.g.steering.cancelled.Or(host)
			}
		})
	}
	c.cancels.pending = true
	c.cancels.lone.Set(c.cancels.succeeded + xds.LoneAfter)
}

func (c *conn) noteSuccess() { c.cancels.succeeded, c.cancels.pending = c.front.loop.Now(), false }

func (c *conn) hostBits() uint64 { return xds.HostBits(c.remote.Addr(), c.socket.Local().Addr()) }
