package proxy

import (
	"encoding/json"
	"strings"

	"larkspur/internal/base/auth"
	"larkspur/internal/base/node"
	"larkspur/internal/base/wire"
)

// overhearing is a session's Env. It dials with the session's token, and makes each connection known as a proxy's. It takes wire.KindDefaults, which no other client needs,
// off the router's connections, and notes when the token is refused.
type overhearing struct {
	node.Env
	session *session
}

// tokenDialer is an Env that can show another token than its own.
type tokenDialer interface {
	Credentials() *auth.Credentials
	DialAs(*auth.Credentials, string, node.Role, node.Handler) node.Conn
}

func (e overhearing) Dial(addr string, role node.Role, h node.Handler) node.Conn {
	h = &overheard{Handler: h, session: e.session}
	if token := e.session.token; token != "" && e.Self().Role == node.Client {
		env := e.Env.(tokenDialer)
		return env.DialAs(env.Credentials().WithToken(token), addr, role, h)
	}
	return e.Env.Dial(addr, role, h)
}

type overheard struct {
	node.Handler
	session *session
}

func (h *overheard) Opened(c node.Conn) {
	h.session.refusals = 0
	h.Handler.Opened(c)
	h.session.self.Send(c)
	h.session.isKnown = true
}

func (h *overheard) Closed(c node.Conn, err error) {
	// The dispatcher's reason crosses the wire as text.
	if err != nil && strings.Contains(err.Error(), auth.ErrUnknownTenant.Error()) {
		h.session.refusals++
	}
	h.Handler.Closed(c, err)
}

func (h *overheard) Frame(c node.Conn, kind byte, body []byte) {
	if kind == wire.KindProxy {
		h.session.isDismissed = true
		return
	}
	var d wire.Defaults
	if kind == wire.KindDefaults && json.Unmarshal(body, &d) == nil {
		h.session.backend.defaults = d
	}
	h.Handler.Frame(c, kind, body)
}

// Receiving implements node.Receiver.
func (h *overheard) Receiving(c node.Conn) {
	if r, ok := h.Handler.(node.Receiver); ok {
		r.Receiving(c)
	}
}
