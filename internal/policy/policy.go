// Package policy lists the matching policies by name.
package policy

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"larkspur/internal/match"
	"larkspur/internal/match/baseline"
)

// Default is the policy of a cluster that names none.
const Default = "kairos-guarded"

var factories = map[string]match.Factory{
	"kairos":         baseline.Kairos,
	"kairos-guarded": baseline.Guarded,
	"least-request":  baseline.LeastRequest,
}

// Names lists the policies in alphabetical order.
func Names() []string { return slices.Sorted(maps.Keys(factories)) }

// Lookup returns the policy with that name.
func Lookup(name string) (match.Factory, error) {
	f, ok := factories[name]
	if !ok {
		return nil, fmt.Errorf("unknown policy %q: choose from %s", name, strings.Join(Names(), ", "))
	}
	return f, nil
}
