package telemetry

import (
	"slices"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Model is one listed model.
type Model struct {
	Name    string   `json:"name"`
	Aliases []string `json:"aliases,omitempty"`
	// DemandQPS and RatedQPS are for the queries that name no version.
	DemandQPS  float64        `json:"demand_qps"`
	AutoDemand bool           `json:"auto_demand"`
	RatedQPS   float64        `json:"rated_qps"`
	Workload   Workload       `json:"workload"` // that the rating assumes
	Rollout    *Rollout       `json:"rollout,omitempty"`
	Versions   []ModelVersion `json:"versions"`
	MinZones   int            `json:"min_zones,omitempty"` // where models share machines
	// Rank is 1 for the model that fares worst. Trouble says what is wrong with a model, if anything.
	Rank    int    `json:"rank"`
	Trouble string `json:"trouble,omitempty"`
}

// Rollout is a model's latest rollout.
type Rollout struct {
	Version string `json:"version"`
	// Phase is canary, shifting, done, rolling back or rolled back.
	Phase string `json:"phase"`
	// Detail says what it waits for, or why the leader rolled it back.
	Detail string `json:"detail,omitempty"`
}

// ModelVersion is one version of a Model.
type ModelVersion struct {
	Version string `json:"version"`
	// Weight is its share of the queries that name no version, from 0 to 1. Goal is where the leader is moving that.
	Weight float64 `json:"weight"`
	Goal   float64 `json:"goal"`
	// DemandQPS is for the queries that name it.
	DemandQPS float64 `json:"demand_qps"`
	RatedQPS  float64 `json:"rated_qps"`
	// Machines counts those in the saved pool. Serving and USD cover the operator's own too. Where machines are shared, a version
	// pays for its part of the pool's rating.
	Machines int     `json:"machines"`
	USD      float64 `json:"usd_per_hour"`
	Serving  int     `json:"serving"`
	Retired  bool    `json:"retired,omitempty"`
	// BillShare is its part of all versions' USD.
	BillShare float64 `json:"bill_share"`
	VersionRates
	Over   bool          `json:"over_rating,omitempty"`
	Recent RecentTraffic `json:"recent"`
	Copies *Copies       `json:"copies,omitempty"` // nil unless the models share machines
	Shadow *Shadow       `json:"shadow,omitempty"` // nil unless it gets copies of the others' queries
}

// VersionRates is the last second's traffic of one model version.
type VersionRates struct {
	OfferedQPS  float64 `json:"offered_qps"`
	InTimeQPS   float64 `json:"in_time_qps"`
	RefusedQPS  float64 `json:"refused_qps"`
	RejectedQPS float64 `json:"rejected_qps"` // by the model, as invalid
}

// RecentTraffic is a model version's last half minute. One second has too few of a small model's queries to judge it by.
type RecentTraffic struct {
	OfferedQPS float64 `json:"offered_qps"`
	// Queries leaves out those that the model rejected. Missed counts those of them that got no whole answer in time.
	Queries uint64 `json:"queries"`
	Missed  uint64 `json:"missed"`
	// P50 and P99 are the predictions' latency in milliseconds, as config.Latencies rounds it.
	P50 float64 `json:"p50_ms"`
	P99 float64 `json:"p99_ms"`
}

// InTimeShare is 1 if there were no queries.
func (r RecentTraffic) InTimeShare() float64 { return 1 - float64(r.Missed)/float64(max(1, r.Queries)) }

// Copies are those of one version on shared machines.
type Copies struct {
	MemoryGB float64  `json:"memory_gb"` // of each
	Held     int      `json:"held"`
	Loading  int      `json:"loading,omitempty"`
	Failed   int      `json:"failed,omitempty"`
	Zones    []string `json:"zones,omitempty"` // of those that are held
	// Failure names one machine on which it failed, and says why.
	Failure string `json:"failure,omitempty"`
}

// ZoneCount takes machines without zones to be in one.
func (c *Copies) ZoneCount() int { return max(len(c.Zones), min(c.Held, 1)) }

// Memory is that of the shared machines.
type Memory struct {
	TotalGB float64 `json:"total_gb"`
	UsedGB  float64 `json:"used_gb"` // by the copies that are held, or are about to be loaded
}

// versionCounts sums summaries by model version.
type versionCounts = map[catalog.ModelID]config.VersionUsage

// addVersions returns the counts, which may have been nil.
func addVersions(counts versionCounts, usage ...config.VersionUsage) versionCounts {
	if counts == nil {
		counts = versionCounts{}
	}
	for i := range usage {
		sum := counts[usage[i].ModelID]
		sum.ModelID = usage[i].ModelID
		sum.Add(&usage[i])
		counts[sum.ModelID] = sum
	}
	return counts
}

// The recent traffic is kept in spells of spellLength. A spell is dropped once it began over recentSpells of them ago.
const spellLength, recentSpells = 5 * time.Second, 6

// spell is the versions' traffic since some time.
type spell struct {
	began     time.Duration
	counts    versionCounts
	pipelines pipelineCounts
}

func (m *Meter) openSpell(now time.Duration) {
	m.spells = slices.DeleteFunc(m.spells, func(s spell) bool { return now-s.began > recentSpells*spellLength })
	if len(m.spells) == 0 || now-m.spells[len(m.spells)-1].began >= spellLength {
		m.spells = append(m.spells, spell{now, versionCounts{}, pipelineCounts{}})
	}
}

// RecentTraffic returns that of a model version. Call Advance first.
func (m *Meter) RecentTraffic(id catalog.ModelID, now time.Duration) RecentTraffic {
	return m.recently(m.recentUsage(id), now)
}

func (m *Meter) recentUsage(id catalog.ModelID) *config.VersionUsage {
	sum := new(config.VersionUsage)
	for _, s := range m.spells {
		u := s.counts[id]
		sum.Add(&u)
	}
	return sum
}

// recently takes the sum over the spells.
func (m *Meter) recently(sum *config.VersionUsage, now time.Duration) RecentTraffic {
	return RecentTraffic{
		OfferedQPS: float64(sum.Queries) / max(now-m.spells[0].began, samplePeriod).Seconds(),
		Queries:    sum.Queries - sum.Rejected, Missed: sum.Queries - sum.Rejected - sum.InTime,
		P50: float64(sum.Latency.Quantile(0.5)) / float64(time.Millisecond),
		P99: float64(sum.Latency.Quantile(0.99)) / float64(time.Millisecond),
	}
}

func (r VersionRates) plus(u *config.VersionUsage, rate func(uint64) float64) VersionRates {
	return VersionRates{r.OfferedQPS + rate(u.Queries), r.InTimeQPS + rate(u.InTime), r.RefusedQPS + rate(u.Refused), r.RejectedQPS + rate(u.Rejected)}
}

// Rates returns a model version's traffic in the last sample.
func (m *Meter) Rates(id catalog.ModelID) VersionRates { return m.versions[id] }
