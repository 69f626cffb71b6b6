package frame

import (
	"encoding/binary"

	"larkspur/internal/base/payload"
)

func putHeader(b []byte, kind byte, size int) {
	binary.LittleEndian.PutUint32(b, uint32(size))
	b[Header-1] = kind
}

// Reserve adds a frame to a queue, and returns its body for the caller to fill.
func Reserve(q *payload.Queue, kind byte, size int) (body []byte) {
	whole := q.Extend(Header + size)
	putHeader(whole, kind, size)
	return whole[Header:]
}

// Begin adds a frame's header to a queue. The caller adds the body.
func Begin(q *payload.Queue, kind byte, size int) { putHeader(q.Extend(Header), kind, size) }
