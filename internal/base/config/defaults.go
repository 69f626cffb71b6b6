package config

import (
	"cmp"
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/wire"
)

// Defaults returns what stock requests are read with.
func (s *Snapshot) Defaults() wire.Defaults {
	return wire.Defaults{Features: s.Catalog.Features, Deadline: cmp.Or(s.Deadline, DefaultDeadline(&s.Workload))}
}

// DefaultDeadline is that of a stock request which names none: the deadline of the workload's largest class.
func DefaultDeadline(w *catalog.Workload) time.Duration {
	if len(w.Classes) == 0 {
		return 0
	}
	return slices.MaxFunc(w.Classes, func(a, b catalog.Class) int { return cmp.Compare(a.Share, b.Share) }).Deadline
}

// Deadlines returns the shortest and the longest deadline in any model's workload.
func (s *Snapshot) Deadlines() (shortest, longest time.Duration) {
	classes := slices.Clip(s.Workload.Classes)
	for _, m := range s.Models {
		classes = append(classes, m.Workload.Classes...)
	}
	shortest = classes[0].Deadline
	for _, c := range classes {
		shortest, longest = min(shortest, c.Deadline), max(longest, c.Deadline)
	}
	return shortest, longest
}
