package registrar

import (
	"testing"
)

func TestOneOfTwoHedgedCopiesWinsWhileARegistrarRestarts(t *testing.T) {
	for restarted := range 3 {
		c := newCluster(t, 1, 3, 2)
		c.RunFor(Window)
		c.restart(restarted)
		c.RunFor(300 * ms)
		// Each copy is first at one of the two that vote, and the second copy at the restarted one too.
		first, second := (restarted+1)%3, (restarted+2)%3
		first, second = min(first, second), max(first, second)
		c.cut(1, c.nodes[0], c.registrars[second], c.registrars[restarted])
		c.cut(1, c.nodes[1], c.registrars[first])
		for _, n := range c.nodes {
			c.At(c.Now()+2*ms, func() { n.Heal(1) })
		}
		a, b := c.reserve(0, 7, 500*ms), c.reserve(1, 7, 500*ms)
		c.RunFor(600 * ms)
		if a.verdicts[0] != Won && b.verdicts[0] != Won {
			t.Errorf("while registrar %d restarts, the copies get %v and %v", restarted, a.verdicts, b.verdicts)
		}
	}
}
