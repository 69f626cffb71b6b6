package gateway

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"larkspur/internal/base/wire"
	pb "larkspur/internal/serve/oip/inference"
)

// maxCountedVersions is far more than serve at once. Past it, the version that has been idle longest is forgotten.
const maxCountedVersions = 16

// statistics counts this gateway's queries for Triton's statistics extension, by model version.
type statistics struct {
	mu       sync.Mutex
	versions map[string]*counts
	latest   string // the version that scored last. It also gets the failures, which have none.
}

type counts struct {
	last               time.Time
	scored, failed     uint64
	scoredNS, failedNS uint64
}

// forgetRetired drops the statistics of the models that a state lacks.
func (g *Gateway) forgetRetired(s *State) {
	for name := range g.otherStatistics.Range {
		if s.byName[name.(string)] == nil {
			g.otherStatistics.Delete(name)
		}
	}
}

// statisticsOf takes a State.key.
func (g *Gateway) statisticsOf(key string) *statistics {
	if key == "" {
		return &g.statistics
	}
	s, ok := g.otherStatistics.Load(key)
	if !ok {
		s, _ = g.otherStatistics.LoadOrStore(key, &statistics{versions: map[string]*counts{}})
	}
	return s.(*statistics)
}

// note counts a query that has ended. A failure has no version.
func (s *statistics) note(version string, arrived, ended time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.latest = cmp.Or(version, s.latest)
	c := s.versions[s.latest]
	if c == nil {
		if len(s.versions) >= maxCountedVersions {
			delete(s.versions, slices.MinFunc(slices.Collect(maps.Keys(s.versions)), func(a, b string) int { return s.versions[a].last.Compare(s.versions[b].last) }))
		}
		c = new(counts)
		s.versions[s.latest] = c
	}
	took := uint64(max(ended.Sub(arrived), 0))
	c.last = ended
	if version == "" {
		c.failed, c.failedNS = c.failed+1, c.failedNS+took
	} else {
		c.scored, c.scoredNS = c.scored+1, c.scoredNS+took
	}
}

// modelStatistics has the named model, or every one under its own name.
func (g *Gateway) modelStatistics(name, version string) *pb.ModelStatisticsResponse {
	s, r := g.state.Load(), new(pb.ModelStatisticsResponse)
	if name != "" {
		g.addStatistics(r, s.of(name), name, version)
		return r
	}
	for i := range s.Routes.Models {
		name := s.Routes.Models[i].Name
		g.addStatistics(r, s.of(name), name, "")
	}
	return r
}

// addStatistics adds one model's named version, or every one that is served. A gateway sees neither batches nor the model's
// own time, so each query counts as one execution, and all its time as computing.
func (g *Gateway) addStatistics(r *pb.ModelStatisticsResponse, model *State, name, version string) {
	versions := []string{version}
	if version == "" {
		versions = model.versions()
	}
	s := g.statisticsOf(model.key)
	s.mu.Lock()
	defer s.mu.Unlock()
	if version == "" && s.versions[wire.UnknownVersion] != nil {
		versions = append(slices.Clip(versions), wire.UnknownVersion)
	}
	for _, v := range versions {
		c := cmp.Or(s.versions[v], &counts{last: time.UnixMilli(0)})
		scored, none := &pb.StatisticDuration{Count: c.scored, Ns: c.scoredNS}, &pb.StatisticDuration{Count: c.scored}
		r.ModelStats = append(r.ModelStats, &pb.ModelStatistics{
			Name: name, Version: v, LastInference: uint64(c.last.UnixMilli()), InferenceCount: c.scored, ExecutionCount: c.scored,
			InferenceStats: &pb.InferStatistics{
				Success: scored, Fail: &pb.StatisticDuration{Count: c.failed, Ns: c.failedNS},
				Queue: none, ComputeInput: none, ComputeInfer: scored, ComputeOutput: none,
				CacheHit: new(pb.StatisticDuration), CacheMiss: new(pb.StatisticDuration),
			},
		})
	}
}
