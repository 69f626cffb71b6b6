package check

import (
	"slices"

	"larkspur/internal/base/node"
	"larkspur/lab/record"
)

// places says who held each place among the controllers and the registrars. A place goes by the name of its first holder. While one
// holder replaces another, a fault of either counts as the place's.
type places []record.Replacement

// of returns the place that a node held. Any other node's place is its own name.
func (p places) of(name string) string {
	if i := slices.IndexFunc(p, func(r record.Replacement) bool { return r.New == name }); i >= 0 {
		return slices.Delete(slices.Clone(p), i, i+1).of(p[i].Old)
	}
	return name
}

// tenure returns when a node held its place.
func (p places) tenure(name string) Span {
	held := Span{-node.Never, node.Never}
	for _, r := range p {
		switch name {
		case r.New:
			held.From = r.At
		case r.Old:
			held.To = r.Until
		}
	}
	return held
}

// hit returns when a fault's victims held a place.
func (p places) hit(f *record.Fault, place node.Peer) (list []Span) {
	for _, name := range f.Nodes {
		if held := p.tenure(name); f.Role == place.Role && p.of(name) == place.Name && f.At < held.To {
			list = append(list, Span{max(f.At, held.From), min(f.Until, held.To)})
		}
	}
	return list
}

// changing returns when a place of a role had two holders.
func (p places) changing(role node.Role) spans {
	var list []Span
	for _, r := range p {
		if r.Role == role {
			list = append(list, Span{r.At, r.Until})
		}
	}
	return union(list)
}
