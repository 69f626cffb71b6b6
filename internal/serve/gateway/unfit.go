package gateway

import (
	"slices"
	"sync"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// unfitQueries counts the queries whose inputs a listed model doesn't take. The gateway calls those invalid, so no cell counts them,
// and a model that takes none of its callers' queries would otherwise look idle.
type unfitQueries struct {
	mu     sync.Mutex
	counts map[catalog.ModelID]uint64 // since the last report
}

// note counts a query that couldn't be read for a model. If it names no version, it counts for the one that has most shoppers.
func (u *unfitQueries) note(m *config.Model, version string, f *failure) {
	if f.kind != invalid || m.Open() || len(m.Versions) == 0 {
		return
	}
	v := slices.MaxFunc(m.Versions, func(a, b config.ModelVersion) int { return a.Weight - b.Weight })
	if i := slices.IndexFunc(m.Versions, func(v config.ModelVersion) bool { return v.Version == version }); i >= 0 {
		v = m.Versions[i]
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.counts == nil {
		u.counts = map[catalog.ModelID]uint64{}
	}
	u.counts[catalog.ModelID{Model: m.Name, Version: v.Version}]++
}

// report passes the counts to a hook, which may be nil, and starts them again.
func (u *unfitQueries) report(hook func(catalog.ModelID, uint64)) {
	u.mu.Lock()
	counts := u.counts
	u.counts = nil
	u.mu.Unlock()
	if hook == nil {
		return
	}
	for id, queries := range counts {
		hook(id, queries)
	}
}
