package admin

import (
	"context"
	"time"

	"larkspur/internal/control/controller"
)

// baseReads is how many times a client asks before it believes that an operator's change was saved after it began. An
// answer that is slow on its way back makes a change from just before look like one.
const baseReads = 3

// bases is the answer at basePath, from which a client works out a change's base version.
type bases struct {
	Version uint64               `json:"version"` // the latest
	Edits   []controller.EditAge `json:"edits"`
}

// asOf returns a version that includes no operator's change from the last while, and every earlier one.
func (b *bases) asOf(while time.Duration) uint64 {
	for _, e := range b.Edits {
		if e.Age < while {
			return e.Version - 1
		}
	}
	return b.Version
}

// base returns the version that a change is based on if it is sent now. Simply reading the latest version wouldn't do:
// the read may be delayed until after a later change, and that one would then pass for an earlier one.
func (c *Client) base(ctx context.Context) (base uint64, err error) {
	base, began := c.saved.Load(), time.Now()
	for range baseReads {
		var b bases
		if err := c.do(ctx, basePath, nil, &b); err != nil {
			return 0, err
		}
		base = max(base, b.asOf(time.Since(began)))
		if base >= b.Version {
			break
		}
	}
	return base, nil
}
