package wire

import "larkspur/internal/base/node"

// KindProxy goes to a dispatcher before the first query. It says that the client passes its answers on to stock clients.
const KindProxy byte = 42

// SendProxy sends it. run tells the proxy's process from every other, and is the same on all of its connections.
func SendProxy(c node.Conn, run uint64) { le.PutUint64(c.Reserve(KindProxy, 8, 0), run) }

// ParseProxy returns the run.
func ParseProxy(b []byte) (run uint64, err error) {
	if len(b) != 8 {
		return 0, ErrMalformed
	}
	return le.Uint64(b), nil
}

// RunOf returns a number for a process that starts now. Another has it only if it has the same name, and starts in the same nanosecond.
func RunOf(env node.Env) uint64 { return Key(env.Self().Name) ^ uint64(env.WallClock()) }
