package wire

import (
	"larkspur/internal/base/lifetime"
	"larkspur/internal/base/node"
)

// KindProxy goes to a dispatcher before the first query. It says that the client passes its answers on to stock clients. It is sent again,
// with Ended set, as the proxy stops. A dispatcher sends an empty one once the connection's token has been revoked or replaced, and
// hangs up soon after.
const KindProxy byte = 42

// Proxy is the body of a KindProxy.
type Proxy struct {
	// Run tells the proxy from every other, and is the same on all of its connections.
	Run  uint64
	Slot lifetime.Slot
	// Ended says that each of its answers has arrived or has been dropped, and that it will give no more.
	Ended bool
}

const proxyBytes = 8 + lifetime.SlotBytes + 1

// Send writes the frame.
func (p Proxy) Send(c node.Conn) {
	b := p.Slot.Append(le.AppendUint64(c.Reserve(KindProxy, proxyBytes, 0)[:0], p.Run))
	b = append(b, 0)
	if p.Ended {
		b[proxyBytes-1] = 1
	}
}

// Parse reads the frame.
func (p *Proxy) Parse(b []byte) error {
	if len(b) != proxyBytes {
		return ErrMalformed
	}
	*p = Proxy{le.Uint64(b), lifetime.ReadSlot(b[8:]), b[proxyBytes-1] != 0}
	return nil
}

// RunOf returns a number for a process that starts now. Another has it only if it has the same name, and starts in the same nanosecond.
func RunOf(env node.Env) uint64 { return Key(env.Self().Name) ^ uint64(env.WallClock()) }
