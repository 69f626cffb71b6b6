// Package sets has helpers for maps that are keyed by names.
package sets

import (
	"iter"
	"maps"
	"slices"
)

func Sorted[V any](m map[string]V) []string {
	if len(m) == 0 {
		return nil
	}
	return slices.Sorted(maps.Keys(m))
}

// Discard deletes from a map that every round reads. A Go map never shrinks, and takes as long to range over as when it
// was largest, so one that held a whole booting pool is replaced once it is empty.
func Discard[V any](m *map[string]V, name string) {
	if _, ok := (*m)[name]; !ok {
		return
	}
	delete(*m, name)
	if len(*m) == 0 {
		*m = map[string]V{}
	}
}

func OneIf(is bool) int {
	if is {
		return 1
	}
	return 0
}

func Include(set map[string]struct{}, lists ...iter.Seq[string]) {
	for _, names := range lists {
		for name := range names {
			set[name] = struct{}{}
		}
	}
}
