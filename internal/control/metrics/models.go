package metrics

import (
	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/internal/base/telemetry"
)

// phases are the values of a rollout's phase label.
var phases = []string{"canary", "shifting", "done", "rolling back", "rolled back"}

func (out sink) versionTotals(totals map[catalog.ModelID]config.VersionUsage) {
	const outcomes = "A model version's queries: in time, refused for want of room, rejected by the model, or missed in any other way."
	for id, u := range totals {
		for outcome, n := range map[string]uint64{
			"in_time": u.InTime, "refused": u.Refused, "rejected": u.Rejected, "short": u.Short,
			"missed": u.Queries - u.InTime - u.Short - u.Refused - u.Rejected,
		} {
			out.counter("model_queries_total", outcomes, n, "model", id.Model, "version", id.Version, "outcome", outcome)
		}
		out.counter("model_products_total", "The products in those queries.", u.Products, "model", id.Model, "version", id.Version)
	}
}

func (out sink) models(models []telemetry.Model) {
	for _, m := range models {
		out.gauge("model_demand_qps", "The rate that a model's machines are rented for.", m.DemandQPS, "model", m.Name)
		out.gauge("model_rated_qps", "A model's rating, at its versions' weights.", m.RatedQPS, "model", m.Name)
		for _, phase := range phases {
			out.gauge("model_rollout_phase", "1 for the phase of a model's latest rollout.", one(m.Rollout != nil && m.Rollout.Phase == phase), "model", m.Name, "phase", phase)
		}
		for _, v := range m.Versions {
			labels := []string{"model", m.Name, "version", v.Version}
			out.gauge("model_version_weight_ratio", "A version's share of the queries that name no version.", v.Weight, labels...)
			out.gauge("model_version_goal_ratio", "The share that it is moving to.", v.Goal, labels...)
			out.gauge("model_version_rated_qps", "The rating of a version's machines.", v.RatedQPS, labels...)
			out.gauge("model_version_serving_machines", "The machines that serve a version.", float64(v.Serving), labels...)
			out.gauge("model_version_dollars", "An hour's price of a version's rented machines.", v.USD, labels...)
		}
	}
}
