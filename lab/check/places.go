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

// roster is a list of voters, and when it may have been in force.
type roster struct {
	voters   []node.Peer
	possible Span
}

// rosters returns every list of controllers from the first on. While one replaces another, the voters have the old one, then both,
// and then the new one. The record doesn't say when each step was taken.
func (p places) rosters(first []node.Peer) []roster {
	list := []roster{{first, Span{-node.Never, node.Never}}}
	for _, r := range p {
		if r.Role != node.Controller {
			continue
		}
		last := &list[len(list)-1]
		last.possible.To = r.Until
		both := append(slices.Clone(last.voters), node.Peer{Role: r.Role, Name: r.New})
		next := slices.DeleteFunc(slices.Clone(both), func(c node.Peer) bool { return c.Name == r.Old })
		list = append(list, roster{both, Span{r.At, r.Until}}, roster{next, Span{r.At, node.Never}})
	}
	return list
}
