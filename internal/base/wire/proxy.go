package wire

import "larkspur/internal/base/node"

// KindProxy goes to a dispatcher of revision 1 or later, before the first query: Proxy. One of 0 follows when the proxy stops, once
// its callers have all their answers.
const KindProxy byte = 42

// Proxy says that the client passes its answers on to stock clients. It is a random number other than 0, the same on all of its
// connections.
type Proxy uint32

// Send writes the number.
func (p Proxy) Send(c node.Conn) { le.PutUint32(c.Reserve(KindProxy, 4, 0), uint32(p)) }

// Parse reads the number.
func (p *Proxy) Parse(b []byte) error {
	if len(b) != 4 {
		return ErrMalformed
	}
	*p = Proxy(le.Uint32(b))
	return nil
}
