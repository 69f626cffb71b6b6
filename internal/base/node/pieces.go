package node

import (
	"time"

	"larkspur/internal/base/payload"
)

// MinShared is the fewest bytes that travel by reference. Fewer are copied, which costs less than a count and an iovec do.
// The choice is made here and in the Env, so that a role has one path for every size.
const MinShared = 8 << 10

// minSharedPiece takes its place for one piece of a frame that has MinShared bytes in all. Such a frame is gathered anyway, and
// its pieces most often lie in one buffer, whose count is in the cache. A query's request bytes would be copied at three more steps.
const minSharedPiece = 2 << 10

// Holder is a Conn that gives a large frame a buffer of its own. Roles call Hold.
type Holder interface {
	// Held returns the reference that contains a part of the frame that is being delivered, or the zero Ref. It is only lent.
	Held(part []byte) payload.Ref
}

// Hold keeps a part of the frame that is being delivered, until the caller releases it. The part is shared if it is large and
// the frame has a buffer of its own, and copied otherwise. So the caller must use the Ref's bytes from now on, and not part.
func Hold(c Conn, part []byte) payload.Ref {
	if len(part) >= MinShared {
		if h, ok := c.(Holder); ok {
			if whole := h.Held(part); whole.Contains(part) {
				return whole.Share(part)
			}
		}
	}
	return payload.Copy(part)
}

// Gatherer is a Conn that can send a frame from several buffers. Roles call Begin.
type Gatherer interface {
	// BeginFrame starts a frame, whose body is the next size bytes that are appended.
	BeginFrame(kind byte, size int, hold time.Duration)
	// AppendBytes returns the next n bytes, for the caller to fill.
	AppendBytes(n int) []byte
	// AppendShared takes the reference over.
	AppendShared(r payload.Ref)
}

// Draft is a frame that is being written in pieces. They must add up to its size before the next call on the Env or a Conn.
type Draft struct {
	gatherer Gatherer // nil if the pieces are copied into rest
	rest     []byte
}

// Begin is Conn.Reserve for a frame some of whose bytes are already in buffers.
func Begin(c Conn, kind byte, size int, hold time.Duration) Draft {
	if size >= MinShared {
		if g, ok := c.(Gatherer); ok {
			g.BeginFrame(kind, size, hold)
			return Draft{gatherer: g}
		}
	}
	return Draft{rest: c.Reserve(kind, size, hold)}
}

// Append returns the frame's next n bytes, which the caller must fill before it appends more.
func (d *Draft) Append(n int) []byte {
	if d.gatherer != nil {
		return d.gatherer.AppendBytes(n)
	}
	piece := d.rest[:n:n]
	d.rest = d.rest[n:]
	return piece
}

// AppendRef adds bytes that r keeps alive. The Conn takes a reference of its own, so the caller may release r at once.
func (d *Draft) AppendRef(r payload.Ref, part []byte) {
	if d.gatherer != nil && len(part) >= minSharedPiece {
		d.gatherer.AppendShared(r.Share(part))
	} else {
		copy(d.Append(len(part)), part)
	}
}

// PieceHandler is a Handler that can take a frame in the pieces that its sender wrote. Between two roles of one process, that
// saves the copy that would join them. Frames from a socket, and those that are in one piece, still come through Frame.
type PieceHandler interface {
	// Pieces delivers one frame. What one call of Draft.Append or Draft.AppendRef added is never cut, but any two such
	// parts may be joined or apart. No piece is empty. The pieces are valid only during the call, and Hold keeps a part of any one of them.
	Pieces(c Conn, kind byte, pieces [][]byte)
}
