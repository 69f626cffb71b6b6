package wire

import "larkspur/internal/base/node"

// KindProxy goes to a dispatcher of revision 1 or later, before the first query: Proxy.
const KindProxy byte = 42

// Proxy says that the client passes its answers on to stock clients. It is a random number, the same on all of its connections.
type Proxy uint64

// Send writes the number.
func (p Proxy) Send(c node.Conn) { le.PutUint64(c.Reserve(KindProxy, 8, 0), uint64(p)) }

// Parse reads the number.
func (p *Proxy) Parse(b []byte) error {
	if len(b) != 8 {
		return ErrMalformed
	}
	*p = Proxy(le.Uint64(b))
	return nil
}
