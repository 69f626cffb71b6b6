package check

import (
	"fmt"
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// registrars is the size of the ID store in every cluster that plays a scenario.
const registrars = 3

// reach says when the played kills, pauses and partitions kept the nodes other than workers from each other.
type reach struct {
	faults  []*record.Fault
	members map[node.Role][]node.Peer // by place
	places  places
}

func newReach(run *record.Run, tally *Tally, facts *record.Facts) *reach {
	r := &reach{members: map[node.Role][]node.Peer{}, places: facts.Replacements}
	add := func(role node.Role, name string) {
		if p := (node.Peer{Role: role, Name: r.places.of(name)}); name != "" && !slices.Contains(r.members[role], p) {
			r.members[role] = append(r.members[role], p)
		}
	}
	for i := range facts.Faults {
		if f := &facts.Faults[i]; f.Role != node.Worker && f.Kind != record.Noise && f.Kind != record.SlowHost {
			r.faults = append(r.faults, f)
			for _, name := range f.Nodes {
				add(f.Role, name)
			}
		}
	}
	for _, s := range facts.Saved {
		add(node.Controller, s.Node)
	}
	for _, s := range facts.Used {
		add(node.Dispatcher, s.Node)
	}
	for name := range tally.Trails {
		add(node.Dispatcher, name)
	}
	// Stalls and hosts name only dispatchers and registrars.
	var named []string
	for _, s := range facts.Stalls {
		named = append(named, s.Node)
	}
	for _, h := range facts.Hosts {
		named = append(named, h.Nodes...)
	}
	for _, name := range named {
		if !slices.Contains(r.members[node.Dispatcher], node.Peer{Role: node.Dispatcher, Name: name}) {
			add(node.Registrar, name)
		}
	}
	// The nodes that the record never names were never harmed.
	for role, count := range map[node.Role]int{node.Controller: run.Scenario.Controllers, node.Registrar: registrars, node.Cloud: 1} {
		for i := len(r.members[role]); i < count; i++ {
			add(role, fmt.Sprint("unnamed ", i))
		}
	}
	return r
}

// during returns when a node was the victim of a fault that matches.
func (r *reach) during(victim node.Peer, matches func(*record.Fault) bool) spans {
	var list []Span
	for _, f := range r.faults {
		if hit := r.places.hit(f, victim); len(hit) > 0 && matches(f) {
			list = append(list, hit...)
		}
	}
	return union(list)
}

// restarting returns when a node was being restarted gracefully.
func (r *reach) restarting(n node.Peer) spans {
	return r.during(n, func(f *record.Fault) bool { return f.Kind == record.Restart })
}

// apart returns when two nodes couldn't talk. A node without a name stands for those of its role that no fault hit.
func (r *reach) apart(a, b node.Peer) spans {
	from := func(other node.Peer) func(*record.Fault) bool {
		return func(f *record.Fault) bool {
			together := r.sameSide(f, other)
			spared := other.Role == node.Controller && f.Leader != "" && r.places.of(f.Leader) != other.Name
			stillLinked := f.Kind == record.Partition && (together || spared)
			return f.Cuts(other.Role) && !stillLinked
		}
	}
	return r.during(a, from(b)).or(r.during(b, from(a)))
}

// sameSide reports whether a node is among a fault's victims, or was lost with them in their zone.
func (r *reach) sameSide(f *record.Fault, n node.Peer) bool {
	hits := func(g *record.Fault) bool { return len(r.places.hit(g, n)) > 0 }
	if f.Zone == "" {
		return hits(f)
	}
	return slices.ContainsFunc(r.faults, func(g *record.Fault) bool { return g.Zone == f.Zone && g.At == f.At && hits(g) })
}

// each returns one set of spans for each node of a role.
func (r *reach) each(role node.Role, of func(node.Peer) spans) []spans {
	list := make([]spans, len(r.members[role]))
	for i, p := range r.members[role] {
		list[i] = of(p)
	}
	return list
}

// all returns when something was true of every node of a role.
func (r *reach) all(role node.Role, of func(node.Peer) spans) spans {
	return atLeast(len(r.members[role]), r.each(role, of))
}

// noMajority returns when so many nodes of a role were lost that the rest were no majority.
func (r *reach) noMajority(role node.Role, lost func(node.Peer) spans) spans {
	return atLeast((len(r.members[role])+1)/2, r.each(role, lost))
}

// cutFromMajority returns when a node was not in touch with a majority of a role.
func (r *reach) cutFromMajority(n node.Peer, role node.Role) spans {
	return r.noMajority(role, func(other node.Peer) spans { return r.apart(n, other) })
}

// throughPeers returns when a dispatcher was cut off from something, and so was every peer that it could talk to.
func (r *reach) throughPeers(d node.Peer, cutOff func(node.Peer) spans) spans {
	return r.all(node.Dispatcher, func(p node.Peer) spans { return r.apart(d, p).or(cutOff(p)) })
}

// ungoverned returns when no controller was in touch with both a node and a majority of the controllers.
func (r *reach) ungoverned(n node.Peer) spans {
	return r.all(node.Controller, func(c node.Peer) spans { return r.cutFromMajority(c, node.Controller).or(r.apart(c, n)) })
}

// cloudSilent returns when nothing could be rented or released.
func (r *reach) cloudSilent() spans { return r.all(node.Cloud, r.ungoverned) }
