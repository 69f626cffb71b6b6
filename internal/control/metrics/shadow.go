package metrics

import (
	"slices"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

func (out sink) shadowTotals(id catalog.ModelID, u *config.ShadowUsage) {
	const outcomes = "The copies that were due to a shadow version: answered, skipped for want of spare capacity, rejected by it, or failed in any other way."
	for outcome, n := range map[string]uint64{"answered": u.Answered, "skipped": u.Skipped, "rejected": u.Rejected, "failed": u.Failed} {
		out.counter("shadow_queries_total", outcomes, n, "model", id.Model, "version", id.Version, "outcome", outcome)
	}
	out.counter("shadow_not_finite_total", "Its answers with NaN or infinity where the caller's had another value.", u.NotFinite, "model", id.Model, "version", id.Version)
}

func (out sink) shadow(s *telemetry.Shadow, labels []string) {
	out.gauge("shadow_share_ratio", "The share of its model's queries that a shadow version is due a copy of.", s.Share, labels...)
	for name, side := range map[string]telemetry.ShadowSide{"shadow": s.Own, "callers": s.Callers} {
		labels := append(slices.Clip(labels), "side", name)
		if s.Answered > 0 {
			out.gauge("shadow_median_latency_seconds", "Over the queries that a shadow version has answered in the last 30 s.", side.P50/1000, labels...)
			out.gauge("shadow_p99_latency_seconds", "Over the queries that a shadow version has answered in the last 30 s.", side.P99/1000, labels...)
		}
		if s.Averaged > 0 {
			out.gauge("shadow_mean_score", "Over the products of those queries.", side.Score, labels...)
		}
	}
	if s.Averaged > 0 {
		out.gauge("shadow_mean_score_difference", "How far a product's two scores are apart, on average.", s.Difference, labels...)
	}
	if s.Ranked > 0 {
		out.gauge("shadow_agreement_ratio", "The share of the pairs of products that both versions put in the same order.", s.Agreement, labels...)
		out.gauge("shadow_same_best_ratio", "The share of a caller's best 10 products that are among the shadow version's.", s.SameBest, labels...)
	}
}
