package registrar

import (
	"testing"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
)

// ask wins a key, or with checks only asks after it.
func (c *cluster) ask(key Key, checks bool) Verdict {
	a, handle, n := new(asked), uint64(len(c.reservations)), c.nodes[0]
	c.reservations = append(c.reservations, a)
	n.Post(func() {
		if checks {
			c.reservers[0].Check(key, handle, n.Now()+100*ms, node.Never)
		} else {
			c.reservers[0].ReserveSentAfter(key, uint32(handle), handle, n.Now()+100*ms, node.Never)
		}
	})
	c.RunFor(150 * ms)
	return a.verdicts[0]
}

func TestEqualHashesMeetOnlyInOneSpaceOrWhereNoneIsNamed(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	for first := range config.Space(3) {
		for second := range config.Space(3) {
			hash, want := uint64(10*first+second), Duplicate
			if first != second && first != 0 && second != 0 {
				want = Won
			}
			c.ask(Key{Hash: hash, Space: first}, false)
			if got := c.ask(Key{Hash: hash, Space: second}, false); got != want {
				t.Errorf("space %d after space %d: %v", second, first, got)
			}
			if got := c.ask(Key{Hash: hash, Space: first}, false); got != Duplicate {
				t.Errorf("space %d again, after space %d: %v", first, second, got)
			}
		}
	}
}

func TestAKeyIsGivenBackOnlyInItsOwnSpace(t *testing.T) {
	c := newCluster(t, 1, 3, 1)
	c.reservations = append(c.reservations, new(asked), new(asked))
	n := c.nodes[0]
	n.Post(func() { // in one tick, and the grant that stays is the newer
		c.reservers[0].Check(Key{Hash: 7, Space: 1}, 0, n.Now()+100*ms, node.Never)
		c.reservers[0].ReserveSentAfter(Key{Hash: 7, Space: 2}, 1, 1, n.Now()+100*ms, node.Never)
	})
	c.RunFor(150 * ms)
	if kept, freed := c.ask(Key{Hash: 7, Space: 2}, true), c.ask(Key{Hash: 7, Space: 1}, false); kept != Duplicate || freed != Won {
		t.Errorf("the key that was won is %v, and the one that was given back is %v", kept, freed)
	}
}
