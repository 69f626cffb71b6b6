package gateway

import (
	"testing"
	"time"
)

// OweForRefusals leaves the senders without a tenant no room for refusals either. It follows FillBacklog, and ends with it.
func (g *Gateway) OweForRefusals() {
	g.onFronts(func(f *front) {
		for i := range g.tenants.groups {
			f.gate.ChargeRefusal(g.tenants.groups[i].party(), endless)
		}
	})
}

func TestOnlyAFloodersConnectionsAreLeftUnreadAndNeverForLong(t *testing.T) {
	g, web, partner := withTenants()
	g.state.Store(&State{Deadline: time.Minute})
	if err := g.newFronts(); err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	f := g.fronts[0]
	f.gate.ChargeRefusal(partner.party(), endless)
	f.gate.ChargeRefusal(web.party(), 1)
	for name, c := range map[string]struct {
		flooding
		want bool
	}{
		"the flooder's":                {flooding{refused: partner, readAt: f.loop.Now()}, true},
		"one unread for a deadline":    {flooding{refused: partner, readAt: f.loop.Now() - time.Minute}, false},
		"another tenant's, if refused": {flooding{refused: web, readAt: f.loop.Now()}, false},
		"one whose query was admitted": {flooding{readAt: f.loop.Now()}, false},
	} {
		if got := (&conn{front: f, flooding: c.flooding}).Defers(); got != c.want {
			t.Errorf("%s: left unread is %v", name, got)
		}
	}
}

func TestAStrayRefusalLeavesNoBystanderUnread(t *testing.T) {
	g, _, _ := withTenants()
	f, group := idleFront(t, g), &g.tenants.groups[0]
	f.gate.ChargeRefusal(group.party(), endless)
	for refusalsInARow, floods := range map[int]bool{1: false, 20: true} {
		c := &conn{front: f, listener: new(listener)}
		for range 10 {
			for range 5 {
				c.charge(group, 0, 0, usualDeadline)
			}
			for range refusalsInARow {
				c.noteRefusal(group, 0)
			}
		}
		if got := c.flooding.refused != nil; got != floods {
			t.Errorf("with %d refusals for every 5 answers, it is taken for a flooder: %v", refusalsInARow, got)
		}
	}
}

func TestAFewSendersEachHaveAGroupOfTheirOwn(t *testing.T) {
	all, taken := senders{byID: map[uint32]*sender{}}, map[int]bool{}
	for host := range uint32(senderGroups) {
		all.leave(all.join(1))
		taken[all.join(host*senderGroups).group] = true
	}
	if len(taken) != senderGroups {
		t.Errorf("%d senders have %d groups", senderGroups, len(taken))
	}
}
