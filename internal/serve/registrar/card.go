package registrar

import (
	"encoding/json"
	"math/bits"
	"slices"

	"larkspur/internal/base/node"
)

// card says whose the votes are that follow it on a connection. It is never changed in place. See peers.go.
type card struct {
	Cluster uint64 `json:"cluster"` // config.Handover.Founded
	Run     uint64 `json:"run"`
	Accepts []post `json:"accepts,omitempty"`
	post    post   // by the address that the reserver dialled
}

// showCard tells the reservers, if the card has changed.
func (s *Server) showCard(accepts []post) {
	if cluster := s.briefing.lineup.Founded; cluster != s.card.Cluster || !slices.Equal(accepts, s.card.Accepts) {
		s.card = &card{Cluster: cluster, Run: s.run, Accepts: slices.Clone(accepts)}
		for _, n := range s.sessions {
			if n.card != nil && s.env.Now()-n.heard < silentAfter {
				n.showCard()
			}
		}
	}
}

// showCard sends what is new of the lineup and the card. The lineup goes first, since the card leaves out those that have left it.
func (n *session) showCard() {
	if latest := &n.server.briefing.lineup; n.lineup < latest.Number {
		n.lineup = latest.Number
		node.SendJSON(n.conn, kindLineup, latest)
	}
	if n.card != n.server.card {
		n.card = n.server.card
		node.SendJSON(n.conn, kindCard, n.card)
	}
}

// hearCard reports whether the frame was well formed.
func (l *link) hearCard(f []byte) bool {
	shown := new(card)
	if json.Unmarshal(f, shown) != nil {
		return false
	}
	shown.post = postOf(l.addr, shown.Run)
	l.reserver.cards.set(l.index, shown)
	return true
}

// cards has some registrars' cards, by link.index, and which of those can't be in one majority.
type cards struct {
	of      [MaxRegistrars]*card
	against [MaxRegistrars]voters
	atOdds  voters // with any other
}

func (cs *cards) set(i int, c *card) {
	cs.of[i], cs.atOdds = c, 0
	for k, other := range cs.of {
		differ := k != i && c != nil && other != nil && !c.agreesWith(other)
		cs.against[i], cs.against[k] = cs.against[i].with(1<<k, differ), cs.against[k].with(1<<i, differ)
	}
	for _, v := range cs.against {
		cs.atOdds |= v
	}
}

func (c *card) agreesWith(other *card) bool {
	return c.Run != other.Run && slices.Contains(c.Accepts, other.post) && slices.Contains(other.Accepts, c.post)
}

// meet reports whether those registrars include a majority of distinct runs that all accept each other.
func (cs *cards) meet(q quorum, v voters) bool { return cs.agree(v&q.members, q.majority) }

func (cs *cards) agree(v voters, many int) bool {
	odd := v & cs.atOdds
	if enough := v.count() >= many; !enough || odd == 0 || many <= 1 {
		return enough
	}
	i := bits.TrailingZeros16(uint16(odd))
	others := v &^ (1 << i)
	return cs.agree(others, many) || cs.agree(others&^cs.against[i], many-1)
}

// isTwin reports whether a registrar is the same process as one with a lower index.
func (cs *cards) isTwin(i int) bool {
	return cs.of[i] != nil && slices.ContainsFunc(cs.of[:i], func(c *card) bool { return c != nil && c.Run == cs.of[i].Run })
}
