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
		if u.Shadow.Copies() > 0 {
			out.shadowTotals(id, &u.Shadow)
		}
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
			out.gauge("model_version_dollars", "An hour's price of a version's machines.", v.USD, labels...)
			out.gauge("model_version_bill_ratio", "A version's share of what all the machines cost.", v.BillShare, labels...)
			if r := v.Recent; r.P99 > 0 { // a histogram for each version would take twenty series
				out.gauge("model_version_median_latency_seconds", "Over a version's predictions in the last 30 s.", r.P50/1000, labels...)
				out.gauge("model_version_p99_latency_seconds", "Over a version's predictions in the last 30 s.", r.P99/1000, labels...)
			}
			if v.Shadow != nil {
				out.shadow(v.Shadow, labels)
			}
			if v.Copies != nil {
				out.copies(v.Copies, labels)
			}
		}
		if m.MinZones > 1 {
			out.gauge("model_min_zones", "The fewest zones that a model must serve from.", float64(m.MinZones), "model", m.Name)
		}
	}
}

func (out sink) copies(c *telemetry.Copies, labels []string) {
	out.gauge("model_version_zones", "The zones in which shared machines hold a version.", float64(c.ZoneCount()), labels...)
	out.gauge("model_version_memory_bytes", "What all of a version's copies take.", float64(c.Held)*c.MemoryGB*catalog.Gigabyte, labels...)
	if c.Failed > 0 {
		out.gauge("model_version_failed_copies", "The machines that have failed to load a version, or have lost it.", float64(c.Failed), labels...)
	}
}

func (out sink) memory(m *telemetry.Memory) {
	if m != nil {
		out.gauge("shared_memory_bytes", "The shared machines' memory for models.", m.TotalGB*catalog.Gigabyte)
		out.gauge("shared_memory_used_bytes", "The part of it that copies take.", m.UsedGB*catalog.Gigabyte)
	}
}
