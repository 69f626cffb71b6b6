package registrar

import (
	"testing"

	"larkspur/internal/base/config"
)

func (c *cluster) ask(key Key) Verdict {
	a := c.request(0, Request{Key: key}, 0, 100*ms)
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
			c.ask(Key{Hash: hash, Space: first})
			if got := c.ask(Key{Hash: hash, Space: second}); got != want {
				t.Errorf("space %d after space %d: %v", second, first, got)
			}
			if got := c.ask(Key{Hash: hash, Space: first}); got != Duplicate {
				t.Errorf("space %d again, after space %d: %v", first, second, got)
			}
		}
	}
}

func TestAKeyIsGivenBackOnlyInItsOwnSpace(t *testing.T) {
	for _, lost := range []config.Space{1, 2} {
		keys := newTestTable(1 << 10)
		keys.grant(Key{Hash: 7, Space: 1}, 2, keepTicks)
		keys.grant(Key{Hash: 7, Space: 2}, 4, keepTicks)
		keys.giveBack(Key{Hash: 7, Space: lost}, 0)
		kept, _ := keys.grant(Key{Hash: 7, Space: 3 - lost}, 6, keepTicks)
		freed, _ := keys.grant(Key{Hash: 7, Space: lost}, 8, keepTicks)
		if kept != held || freed != granted {
			t.Errorf("the key that was won gets vote %d, and the one that was given back %d", kept, freed)
		}
	}
}
