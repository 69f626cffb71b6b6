package check

import (
	"slices"
	"time"

	"larkspur/lab/record"
)

// stalls indexes a record's stalls by where they were.
type stalls struct {
	at          map[place][]Span
	noise       []*record.Fault
	nodeHosts   map[string][]string
	clientHosts map[int][]string // busyClients stands for all the others
}

// place is a node, a host, or the path between two hosts, which are then in order of name.
type place struct{ node, host, peer string }

func between(a, b string) place { return place{host: min(a, b), peer: max(a, b)} }

func newStalls(facts *record.Facts) *stalls {
	s := &stalls{at: map[place][]Span{}, noise: noiseOf(facts), nodeHosts: map[string][]string{}, clientHosts: map[int][]string{}}
	shielded := map[string]bool{}
	for _, h := range facts.Hosts {
		shielded[h.Name] = h.Witness.Holds()
		for _, name := range h.Nodes {
			s.nodeHosts[name] = []string{h.Name}
		}
		for _, client := range h.Clients {
			client = min(client, busyClients)
			if !slices.Contains(s.clientHosts[client], h.Name) {
				s.clientHosts[client] = append(s.clientHosts[client], h.Name)
			}
		}
	}
	for _, stall := range facts.Stalls {
		where := place{node: stall.Node, host: stall.Host}
		if stall.Peer != "" {
			where = between(stall.Host, stall.Peer)
		}
		endsShielded := shielded[stall.Host] && (stall.Peer == "" || shielded[stall.Peer])
		if stall.Node != "" || endsShielded {
			s.at[where] = append(s.at[where], Span{stall.At, stall.Until})
		}
	}
	return s
}

func (s *stalls) lasting(where place, shortest time.Duration) spans {
	return slices.DeleteFunc(union(s.at[where]), func(s Span) bool { return s.To-s.From < shortest })
}

// played returns when noise froze a node for at least so long, or delayed each of its frames by as much.
func (s *stalls) played(name string, shortest time.Duration) spans {
	list := s.lasting(place{node: name}, shortest)
	for _, f := range s.noise {
		if f.Delay >= shortest && (len(f.Nodes) == 0 || slices.Contains(f.Nodes, name)) {
			list = append(list, Span{f.At, f.Until})
		}
	}
	return union(list)
}

// witnessed returns when one of some hosts, a node's host, or the path between them stalled for at least so long.
func (s *stalls) witnessed(hosts []string, name string, shortest time.Duration) spans {
	var list []Span
	for _, to := range s.nodeHosts[name] {
		list = append(list, s.lasting(place{host: to}, shortest)...)
		for _, from := range hosts {
			list = slices.Concat(list, s.lasting(place{host: from}, shortest), s.lasting(between(from, to), shortest))
		}
	}
	return union(list)
}

func noiseOf(facts *record.Facts) (noise []*record.Fault) {
	for i := range facts.Faults {
		if f := &facts.Faults[i]; f.Kind == record.Noise {
			noise = append(noise, f)
		}
	}
	return noise
}
