package telemetry

import (
	"cmp"
	"fmt"
	"math"
	"slices"
)

// promised is the share of a version's queries that must be in time.
const promised = 0.99

// severity orders the troubles of a model, the mildest first.
type severity int

const (
	well severity = iota
	exposed
	overRating
	failedCopy
	missing
	unserved
)

// overRating reports whether the version gets more than its rating. One second of a small model's load is often over by chance,
// so the recent load must be over too, unless the excess is too large for chance.
func (v *ModelVersion) overRating() bool {
	const deviations = 5
	excess := v.OfferedQPS - v.RatedQPS
	return excess > deviations*math.Sqrt(v.RatedQPS) || (excess > 0 && v.Recent.OfferedQPS > v.RatedQPS)
}

// trouble returns the worst that is wrong with one of the model's versions.
func (m *Model) trouble(v *ModelVersion) (severity, string) {
	switch copies := cmp.Or(v.Copies, new(Copies)); {
	case v.Weight > 0 && v.Serving == 0:
		return unserved, "has no machine"
	case v.Recent.InTimeShare() < promised:
		return missing, fmt.Sprintf("has missed %d of %d queries", v.Recent.Missed, v.Recent.Queries)
	case v.Recent.Queries == 0 && v.Recent.OfferedQPS > 0:
		return missing, "has lately called every query invalid"
	case copies.Failed > 0:
		return failedCopy, "failed on " + copies.Failure
	case v.Over:
		return overRating, fmt.Sprintf("gets %.0f queries/s, and is rated for %.0f", v.OfferedQPS, v.RatedQPS)
	case v.Weight > 0 && v.Copies != nil && m.MinZones > copies.ZoneCount():
		return exposed, fmt.Sprintf("serves from %d of its %d zones", copies.ZoneCount(), m.MinZones)
	}
	return well, ""
}

// RankModels sets Trouble, Rank and Over. Of two with the same kind of trouble, the worse has the lesser share in time, or
// else uses more of its rating.
func RankModels(models []Model) {
	type standing struct {
		*Model
		severity     severity
		inTime, used float64
	}
	standings := make([]standing, len(models))
	for i := range models {
		s := standing{Model: &models[i], inTime: 1}
		for j := range s.Versions {
			v := &s.Versions[j]
			v.Over = v.overRating()
			if how, what := s.trouble(v); how > s.severity {
				s.severity, s.Trouble = how, s.Name+"/"+v.Version+" "+what
			}
			s.inTime = min(s.inTime, v.Recent.InTimeShare())
			if v.RatedQPS > 0 {
				s.used = max(s.used, v.Recent.OfferedQPS/v.RatedQPS)
			}
		}
		standings[i] = s
	}
	slices.SortStableFunc(standings, func(a, b standing) int {
		return cmp.Or(cmp.Compare(b.severity, a.severity), cmp.Compare(a.inTime, b.inTime), cmp.Compare(b.used, a.used))
	})
	for i, s := range standings {
		s.Rank = i + 1
	}
}

// WorstFirst returns a copy of some models, in the order of their ranks.
func WorstFirst(models []Model) []Model {
	return slices.SortedStableFunc(slices.Values(models), func(a, b Model) int { return a.Rank - b.Rank })
}
