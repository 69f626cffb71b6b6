package registrar

import (
	"slices"
	"testing"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/node"
	"larkspur/lab/cut"
)

func TestAGrantFromBeforeANewcomersCopyDoesNotCountOnceItVotes(t *testing.T) {
	c := newCluster(t, 1, 4, 2)
	enter := func(who int, number uint64, step config.Step) {
		next := []string{c.addrs[0], c.addrs[1], c.addrs[3]}
		lineup := config.Lineup{Addrs: c.addrs[:3], Handover: config.Handover{Number: number, Step: step, Next: next}}
		if step == "" {
			lineup.Addrs, lineup.Next = next, nil
		}
		c.nodes[who].Post(func() { c.reservers[who].use(lineup) })
		c.RunFor(10 * ms)
	}
	cutOff := func(who, a, b int) {
		c.nodes[who].Cut(cut.Rule{ID: 1, Peers: []node.Peer{c.registrars[a].Self(), c.registrars[b].Self()}})
	}
	enter(0, 1, config.Connecting)
	cutOff(0, 0, 3)
	c.expect(0, 7, Won, ms)

	enter(1, 2, config.Copying)
	cutOff(1, 1, 2)
	repeat := c.reserve(1, 7, silentAfter/2) // too short to ask again, which a real newcomer would answer after its copy
	c.RunFor(50 * ms)
	enter(1, 3, config.Switching)
	enter(1, 4, "")
	c.RunFor(time.Second)
	if !slices.Equal(repeat.verdicts, []Verdict{Unknown}) {
		t.Errorf("the repeat got %v", repeat.verdicts)
	}
}
