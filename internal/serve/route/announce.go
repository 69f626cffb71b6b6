package route

import "larkspur/internal/base/node"

// Announcing returns an Env for a router whose queries are of a special kind. Each connection that it dials starts with an empty frame that says so.
func Announcing(env node.Env, kind byte) node.Env { return announcing{env, kind} }

type announcing struct {
	node.Env
	kind byte
}

func (e announcing) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	return e.Env.Dial(addr, role, announcer{h, e.kind})
}

type announcer struct {
	node.Handler
	kind byte
}

func (h announcer) Opened(c node.Conn) {
	c.Reserve(h.kind, 0, 0)
	h.Handler.Opened(c)
}

// Receiving implements node.Receiver.
func (h announcer) Receiving(c node.Conn) {
	if r, ok := h.Handler.(node.Receiver); ok {
		r.Receiving(c)
	}
}
