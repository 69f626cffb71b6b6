package main

import (
	"fmt"

	"larkspur/internal/base/telemetry"
)

// showShadows compares each shadow version with what the callers got for the same queries.
func showShadows(t table, models []telemetry.Model) {
	for _, m := range models {
		for _, v := range m.Versions {
			if v.Shadow != nil {
				showShadow(t, m.Name+"/"+v.Version, &v)
			}
		}
	}
}

func showShadow(t table, id string, v *telemetry.ModelVersion) {
	s := v.Shadow
	t.row("")
	t.row("%s is a shadow of %.4g%% of the queries. In the last 30 s:", id, 100*s.Share)
	t.row("  copies\t%d answered, %d rejected, %d failed, %d skipped", s.Answered, s.Rejected, s.Failed, s.Skipped)
	if v.Serving == 0 {
		t.row("  machines\tnone serves it. It is rented for only with money that is spare")
	}
	if s.Error != "" {
		t.row("  last error\t%q", s.Error)
	}
	if s.Answered > 0 {
		latency := func(side telemetry.ShadowSide) string {
			return fmt.Sprintf("median %g ms, p99 %g ms", side.P50, side.P99)
		}
		t.row("  latency\t%s; the callers had %s", latency(s.Own), latency(s.Callers))
	}
	if s.Averaged > 0 {
		t.row("  scores\tmean %.4g; the callers had %.4g. A product's two are %.4g apart", s.Own.Score, s.Callers.Score, s.Difference)
	}
	if s.Answered > s.Compared {
		t.row("  not compared\t%d answers, which don't have as many scores as the callers got", s.Answered-s.Compared)
	}
	if s.NotFinite > 0 {
		t.row("  not finite\t%d answers have NaN or infinity where the callers' don't", s.NotFinite)
	}
	if s.Ranked > 0 {
		t.row("  rank order\tagreement %.3f, and %.1f%% of the best 10 are the same", s.Agreement, 100*s.SameBest)
	}
}
