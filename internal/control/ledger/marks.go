package ledger

import (
	"maps"
	"slices"

	"larkspur/internal/control/provider"
)

// maxMarked is the most instances in one call to mark them, as on EC2.
const maxMarked = 1000

// marks is the state of the calls that mark the pool's instances.
type marks struct {
	generations map[string]uint64 // that each instance was last marked for, by ID
	calling     bool
	retry       backoff
}

// MarkPool has the saved version's mark put on each instance of the pool, once for each generation of the controllers. It reports
// whether that is done, and must be called until then. See provider.Marker.
func (l *Ledger) MarkPool(generation uint64) bool {
	cloud, canMark := l.cloud.(provider.Marker)
	if !canMark || l.keeper.Saved().Empty {
		return true
	}
	if l.listedFrom < 0 {
		return false
	}
	m := &l.marks
	needsNoMark := func(id string) bool { return m.generations[id] >= generation || l.Ended(id) || !l.keeper.Lists(id) }
	ids := slices.DeleteFunc(slices.Sorted(maps.Keys(l.instances)), needsNoMark)
	if len(ids) > 0 && !m.calling && l.env.Now() >= m.retry.until {
		l.callMark(cloud, ids[:min(len(ids), maxMarked)], generation)
	}
	return len(ids) == 0
}

// callMark marks some instances. A failure marks none, and MarkPool then tries again.
func (l *Ledger) callMark(cloud provider.Marker, ids []string, generation uint64) {
	m := &l.marks
	m.calling = true
	l.begin()
	cloud.Mark(ids, func(err error) {
		m.calling = false
		if !l.end("mark", err) {
			m.retry.fail(l.env, usualGrowth)
			return
		}
		m.retry = backoff{}
		for _, id := range ids {
			m.generations[id] = generation
		}
	})
}
