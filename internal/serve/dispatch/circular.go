package dispatch

import (
	"encoding/json"

	"larkspur/internal/base/node"
)

// circular is the JSON of a frame that every client gets, or nil until the first does. With a hundred models, encoding it for each
// of 200 clients would stall the cell for most of a deadline.
type circular []byte

// send writes the frame. The value must be the same until the circular is set to nil again.
func (body *circular) send(c node.Conn, kind byte, value any) {
	if *body == nil {
		*body, _ = json.Marshal(value) // strings and integers, which can't fail
	}
	copy(c.Reserve(kind, len(*body), 0), *body)
}
