package scenario

import (
	"larkspur/internal/base/input"
	"larkspur/internal/base/node"
)

// maxReplaced is the most members that one event replaces.
const maxReplaced = 100

// Replace has the operator move Count controllers or registrars to new nodes, in turn: the dead first, and then the oldest.
type Replace struct {
	Role  node.Role `json:"role"`
	Count int       `json:"count"`
}

func readReplace(v input.Value) *Replace {
	v.Keys("role", "count")
	role := v.Get("role").Choice(string(node.Controller), string(node.Registrar))
	return &Replace{node.Role(role), v.Get("count").Int(1, maxReplaced)}
}
