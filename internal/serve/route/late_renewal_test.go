package route

import (
	"testing"
	"time"

	"larkspur/internal/base/node"
	"larkspur/lab/virtual"
)

// Another attempt may have won the ID between the hold's end and the renewal.
func TestOnlyARenewalThatIsBackInTimeProlongsAHold(t *testing.T) {
	for took, counts := range map[time.Duration]bool{900 * time.Millisecond: true, 1100 * time.Millisecond: false} {
		world := virtual.NewWorld(1)
		env := world.Start(node.Peer{Role: node.Client, Name: "client"})
		r, asked := New(env, Options{Done: func(*Result) {}}), env.Now()
		h := r.holdGrant(grant{key: 1, until: asked + time.Second})
		world.RunFor(took)
		h.renewed(&link{router: r}, asked)
		if stands := h.Until() > asked+time.Second; stands != counts {
			t.Errorf("after a renewal that took %v, the hold was prolonged: %v", took, stands)
		}
	}
}
