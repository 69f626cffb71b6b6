package telemetry

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
)

// Shadow compares a shadow version's last half minute with what the callers got for the same queries. See config.ShadowUsage.
type Shadow struct {
	// Share is the part of its model's queries that it is due a copy of.
	Share     float64 `json:"share"`
	Answered  uint64  `json:"answered"`
	Skipped   uint64  `json:"skipped"`
	Rejected  uint64  `json:"rejected"`
	Failed    uint64  `json:"failed"`
	NotFinite uint64  `json:"not_finite"`
	Error     string  `json:"error,omitempty"`
	// Own describes its answers, and Callers those that the callers got.
	Own     ShadowSide `json:"own"`
	Callers ShadowSide `json:"callers"`
	// Difference is a mean over the Averaged answers. Agreement and SameBest are means over the Ranked ones, from 0 to 1.
	Compared   uint64  `json:"compared"`
	Averaged   uint64  `json:"averaged"`
	Difference float64 `json:"mean_difference"`
	Ranked     uint64  `json:"ranked"`
	Agreement  float64 `json:"agreement"`
	SameBest   float64 `json:"same_best_10"`
}

// ShadowSide is one side of a Shadow. P50 and P99 are as in RecentTraffic.
type ShadowSide struct {
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	Score float64 `json:"mean_score"`
}

// RecentShadow returns nil for a version whose share is 0. Call Advance first.
func (m *Meter) RecentShadow(id catalog.ModelID, share float64) *Shadow {
	if share == 0 {
		return nil
	}
	u := &m.recentUsage(id).Shadow
	averaged, ranked := float64(max(1, u.Averaged)), float64(max(1, u.Ranked))
	side := func(l *config.Latencies, scores float64) ShadowSide {
		const ms = float64(time.Millisecond)
		return ShadowSide{float64(l.Quantile(0.5)) / ms, float64(l.Quantile(0.99)) / ms, scores / averaged}
	}
	return &Shadow{
		Share: share, Answered: u.Answered, Skipped: u.Skipped, Rejected: u.Rejected, Failed: u.Failed, NotFinite: u.NotFinite, Error: u.Error,
		Own: side(&u.Latency, u.Score), Callers: side(&u.CallersLatency, u.CallersScore),
		Compared: u.Compared, Averaged: u.Averaged, Difference: u.Difference / averaged, Ranked: u.Ranked, Agreement: u.Agreement / ranked, SameBest: u.SameBest / ranked,
	}
}
