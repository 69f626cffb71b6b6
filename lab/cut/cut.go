// Package cut describes a partition from one node's side: the peers that it can neither hear nor reach.
package cut

import (
	"slices"

	"larkspur/internal/base/node"
)

// Rule picks the peers that a node is cut off from, both ways and silently.
type Rule struct {
	// ID names the rule, so that cuts which overlap heal one by one.
	ID int `json:"id"`
	// Roles and Peers are cut off. If both are empty, everyone is.
	Roles []node.Role `json:"roles,omitempty"`
	Peers []node.Peer `json:"peers,omitempty"`
	// Except lists the peers on this node's side of the cut.
	Except []node.Peer `json:"except,omitempty"`
}

func (r *Rule) blocks(p node.Peer) bool {
	everyone := len(r.Roles) == 0 && len(r.Peers) == 0
	named := everyone || slices.Contains(r.Roles, p.Role) || slices.Contains(r.Peers, p)
	return named && !slices.Contains(r.Except, p)
}

// Set is the rules in force on one node.
type Set []Rule

// Blocks reports whether any rule cuts self off from p. A node always reaches itself.
func (s Set) Blocks(self, p node.Peer) bool {
	for i := range s {
		if p != self && s[i].blocks(p) {
			return true
		}
	}
	return false
}

// Without returns a copy that lacks the rules with this ID.
func (s Set) Without(id int) Set {
	return slices.DeleteFunc(slices.Clone(s), func(r Rule) bool { return r.ID == id })
}

// Command is a line that a parent process writes to a role's control pipe. One field is set.
type Command struct {
	Cut  *Rule `json:"cut,omitempty"`
	Heal *int  `json:"heal,omitempty"` // a Rule's ID
}
