package play

import (
	"fmt"
	"slices"
	"time"

	"larkspur/internal/base/node"
	"larkspur/internal/control/admin"
	"larkspur/internal/control/members"
	"larkspur/internal/control/store"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// replacements plays replace events. The cluster takes one change of the members at a time, so they wait in one queue.
type replacements struct {
	queue   []node.Role // the first is under way
	played  []*record.Replacement
	refusal string // the latest that was shown
	// reviving has what waits for each revived node to do its job again. One that is replaced meanwhile never will.
	reviving map[node.Peer][]func()
}

// Members is what a version says of the controllers and the registrars.
type Members struct {
	Addrs    []string `json:"addrs,omitempty"`
	Changing bool     `json:"changing,omitempty"`
}

func describeMembers(s *store.Settings) Members {
	return Members{slices.Concat(s.Registrars, s.Members.Controllers), s.Members.Changing()}
}

func (p *Player) replace(e *scenario.Replace) {
	idle := len(p.replacements.queue) == 0
	p.replacements.queue = append(p.replacements.queue, slices.Repeat([]node.Role{e.Role}, e.Count)...)
	if idle {
		p.replaceNext()
	}
}

func (p *Player) replaceNext() {
	if len(p.replacements.queue) == 0 {
		return
	}
	old, next := p.nextPair(p.replacements.queue[0])
	r := &record.Replacement{Role: old.Role, Old: old.Name, New: next.Name, At: p.env.Now(), Until: node.Never}
	p.replacements.played = append(p.replacements.played, r)
	p.Say("replace: %s by %s", r.Old, r.New)
	p.stage.StartSuccessor(old, next, func(oldAddr, newAddr string) {
		p.pursue(r, members.Edit{Role: r.Role, Remove: oldAddr, Add: newAddr})
	})
}

// nextPair returns the member of a role that is to be replaced next, and its successor.
func (p *Player) nextPair(role node.Role) (old, next node.Peer) {
	numbered := func(i int) node.Peer { return node.Peer{Role: role, Name: fmt.Sprintf("%s-%d", role, i+1)} }
	ever := map[node.Role]int{node.Controller: p.scenario.Controllers, node.Registrar: Registrars}[role]
	for _, r := range p.replacements.played {
		if r.Role == role {
			ever++
		}
	}
	var dead, alive []node.Peer
	for i := range ever {
		if n := numbered(i); slices.Contains(p.alive(role, ""), n) {
			alive = append(alive, n)
		} else if !p.replacements.hasLeft(n) {
			dead = append(dead, n)
		}
	}
	return slices.Concat(dead, alive)[0], numbered(ever)
}

// pursue sends the operator's command until it is saved, and then waits for the change to end.
func (p *Player) pursue(r *record.Replacement, e members.Edit) {
	later := func(err error) {
		if err != nil && err.Error() != p.replacements.refusal {
			p.replacements.refusal = err.Error()
			p.Say("the replacement is not saved yet: %v", err)
		}
		p.after(retryEvery, func() { p.pursue(r, e) })
	}
	switch {
	case slices.Contains(p.members.Addrs, e.Add):
		p.endReplacement(r)
	case p.members.Changing:
		later(nil)
	default:
		p.stage.Change(admin.Change{Members: &e, BaseVersion: new(p.latest().Version)}, later)
	}
}

// endReplacement switches the old node off.
func (p *Player) endReplacement(r *record.Replacement) {
	old := node.Peer{Role: r.Role, Name: r.Old}
	r.Until = p.env.Now()
	p.Say("%s has left", r.Old)
	p.stage.Kill(old)
	p.ended(old)
	p.replacements.revived(old)
	p.replacements.queue = p.replacements.queue[1:]
	p.replaceNext()
}

func (s *replacements) hasLeft(n node.Peer) bool {
	return slices.ContainsFunc(s.played, func(r *record.Replacement) bool { return r.Old == n.Name && r.Until != node.Never })
}

// revived calls all that waits for a node.
func (s *replacements) revived(n node.Peer) {
	waiting := s.reviving[n]
	delete(s.reviving, n)
	for _, done := range waiting {
		done()
	}
}

// since returns the replacements with their times counted from zero.
func (s *replacements) since(zero time.Duration) (list []record.Replacement) {
	for _, played := range s.played {
		r := *played
		r.At, r.Until = spanSince(zero, &record.Fault{At: r.At, Until: r.Until})
		list = append(list, r)
	}
	return list
}
