package route

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"larkspur/internal/base/config"
	"larkspur/internal/base/wire"
)

// roster has the dispatchers that a router may connect to.
type roster struct {
	salt       string
	candidates []*candidate          // in the membership's order
	byAddr     map[string]*candidate // the same
	seeds      []string              // by rank
	// seedsTried is how many of the seeds are in use, while no member answers.
	seedsTried int
}

// candidate is a dispatcher in the membership.
type candidate struct {
	addr, zone string
	far        bool   // it is in another zone than the router
	rank       uint64 // a hash of its address and the router's salt
	link       *link  // nil unless the router is connected to it, or trying to

	chosen        bool          // for the subset of whole cells
	enlistedUntil time.Duration // for that of some model version
}

func (ro *roster) init(salt uint32, seeds []string) {
	ro.salt, ro.seeds = strconv.Itoa(int(salt)), slices.Clone(seeds)
	if len(seeds) > config.MinSubset {
		slices.SortFunc(ro.seeds, func(a, b string) int { return cmp.Compare(ro.rankOf(a), ro.rankOf(b)) })
	}
}

func (ro *roster) rankOf(addr string) uint64 { return wire.Key(ro.salt + addr) }

// list takes the dispatchers of a new membership, for a router in a zone. Its home, if it has one, ranks first.
func (ro *roster) list(membership *config.Membership, zone, home string) {
	old := ro.byAddr
	ro.candidates, ro.byAddr = nil, map[string]*candidate{}
	for _, d := range membership.Dispatchers {
		c := cmp.Or(old[d.Addr], &candidate{addr: d.Addr, rank: ro.rankOf(d.Addr), enlistedUntil: longAgo})
		if d.Addr == home {
			c.rank = 0
		}
		c.zone = d.Zone
		c.far = zone != "" && d.Zone != "" && d.Zone != zone
		ro.candidates = append(ro.candidates, c)
		ro.byAddr[d.Addr] = c
	}
}

// attach notes the router's link to the dispatcher.
func (c *candidate) attach(l *link) {
	c.link = l
	l.listed, l.zone, l.far = true, c.zone, c.far
}

// forget notes that the router has let go of a link.
func (ro *roster) forget(l *link) {
	if c := ro.byAddr[l.addr]; c != nil {
		c.link = nil
	}
}

// dialSeeds tries a subset's worth of seeds more than at its last call.
func (r *Router) dialSeeds() {
	ro := &r.roster
	ro.seedsTried = min(ro.seedsTried+config.MinSubset, len(ro.seeds))
	for _, addr := range ro.seeds[:ro.seedsTried] {
		r.linkTo(addr)
	}
}

// ranking has dispatchers in the order in which a subset takes them: the cells, and then the standbys, in the order in
// which machines would go to them.
type ranking struct {
	candidates []*candidate
	cells      int
}

// rank orders the dispatchers for the machines that a layout places. Every version of a router ranks its cells by the same
// hash, so versions that share cells share connections.
func (s *subset) rank(ro *roster, layout *config.Membership) {
	s.near, s.far, s.cellsIn = ranking{}, ranking{}, map[string]int{}
	for i, d := range layout.Dispatchers {
		c, side := ro.byAddr[d.Addr], &s.near
		if c.far {
			side = &s.far
		}
		side.candidates = append(side.candidates, c)
		if i < layout.CellCount() {
			side.cells++
		}
	}
	byRank := func(a, b *candidate) int { return cmp.Compare(a.rank, b.rank) }
	farCells := s.far.candidates[:s.far.cells]
	if layout.Subsetted() { // otherwise they are all members
		slices.SortFunc(s.near.candidates[:s.near.cells], byRank)
	}
	slices.SortFunc(farCells, byRank)
	// The other zones take turns, so that a few members tell of them all.
	turn := map[*candidate]int{}
	for _, c := range farCells {
		turn[c] = s.cellsIn[c.zone]
		s.cellsIn[c.zone]++
	}
	slices.SortStableFunc(farCells, func(a, b *candidate) int { return turn[a] - turn[b] })
}
