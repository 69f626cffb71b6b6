package config

import (
	"cmp"

	"larkspur/internal/base/shoppers"
)

// Shadow returns the version that gets copies of the model's queries, or nil. The model may be nil.
func (m *Model) Shadow() *ModelVersion {
	for i := 0; m != nil && i < len(m.Versions); i++ {
		if m.Versions[i].Shadow > 0 {
			return &m.Versions[i]
		}
	}
	return nil
}

// IsApart reports whether the model has such a version that is Apart, or with "", any. The model may be nil.
func (m *Model) IsApart(version string) bool {
	for i := 0; m != nil && i < len(m.Versions); i++ {
		if v := &m.Versions[i]; v.Apart && (version == "" || v.Version == version) {
			return true
		}
	}
	return false
}

// Copies reports whether the version is due a copy of the query with that key. A sender and a dispatcher get the same answer.
// The version may be nil.
func (v *ModelVersion) Copies(key uint64) bool {
	const salt = 0x5348_4144_4f57
	return v != nil && float64(shoppers.Mix(key^salt)>>11) < v.Shadow*(1<<53)
}

// ShadowUsage counts the copies that were due to a shadow version, and compares its answers with those that the callers got.
type ShadowUsage struct {
	// Each copy counts under one of these. Skipped ones found no spare capacity, Rejected ones were called invalid, and Failed ones were
	// late, lost, or met an error of the model's.
	Answered uint64 `json:"answered,omitempty"`
	Skipped  uint64 `json:"skipped,omitempty"`
	Rejected uint64 `json:"rejected,omitempty"`
	Failed   uint64 `json:"failed,omitempty"`
	// Error is the cause of the latest that was rejected or failed.
	Error string `json:"error,omitempty"`
	// Latency is that of the answers, and CallersLatency that of the same queries for their callers.
	Latency        Latencies `json:"latency,omitzero"`
	CallersLatency Latencies `json:"callers_latency,omitzero"`
	// Compared counts the answers that had as many scores as their caller's. NotFinite counts those of them with NaN or infinity
	// where the caller's had another value.
	Compared  uint64 `json:"compared,omitempty"`
	NotFinite uint64 `json:"not_finite,omitempty"`
	// Averaged counts the compared answers in which both scores are finite for some products. The others sum each one's mean over
	// those products. Difference is absolute.
	Averaged     uint64  `json:"averaged,omitempty"`
	Score        float64 `json:"score,omitempty"`
	CallersScore float64 `json:"callers_score,omitempty"`
	Difference   float64 `json:"difference,omitempty"`
	// Ranked counts the compared answers in which the caller's scores weren't all equal. Agreement sums each one's share of the pairs of
	// products that both versions put in the same order, and SameBest its share of the caller's best ten that are among its own.
	Ranked    uint64  `json:"ranked,omitempty"`
	Agreement float64 `json:"agreement,omitempty"`
	SameBest  float64 `json:"same_best,omitempty"`
}

// Copies is the number of copies that were due.
func (u *ShadowUsage) Copies() uint64 { return u.Answered + u.Skipped + u.Rejected + u.Failed }

// Add adds the counts of another, which is later.
func (u *ShadowUsage) Add(other *ShadowUsage) {
	if other.Copies() == 0 {
		return
	}
	u.Answered, u.Skipped, u.Rejected, u.Failed = u.Answered+other.Answered, u.Skipped+other.Skipped, u.Rejected+other.Rejected, u.Failed+other.Failed
	u.Error = cmp.Or(other.Error, u.Error)
	u.Latency.Add(other.Latency)
	u.CallersLatency.Add(other.CallersLatency)
	u.Compared, u.NotFinite, u.Averaged = u.Compared+other.Compared, u.NotFinite+other.NotFinite, u.Averaged+other.Averaged
	u.Score, u.CallersScore, u.Difference = u.Score+other.Score, u.CallersScore+other.CallersScore, u.Difference+other.Difference
	u.Ranked, u.Agreement, u.SameBest = u.Ranked+other.Ranked, u.Agreement+other.Agreement, u.SameBest+other.SameBest
}
