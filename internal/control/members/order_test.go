package members_test

import (
	"errors"
	"testing"

	"larkspur/internal/base/node"
	"larkspur/internal/control/edits"
	"larkspur/internal/control/members"
)

func TestADelayedChangeDoesNotUndoALaterOne(t *testing.T) {
	c := newCluster(t, 1, 4, 1)
	add := edits.Edit{Base: new(c.saved.Version.Number), Members: &members.Edit{Role: node.Registrar, Add: "r3"}}
	c.change("", "r3")
	c.change("r3", "")
	if err := c.send(add); !errors.Is(err, edits.ErrConflict) {
		t.Errorf("got %v", err)
	}
}
