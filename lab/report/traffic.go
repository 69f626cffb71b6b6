package report

import (
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/lab/check"
	"larkspur/lab/record"
	"larkspur/lab/scenario"
)

// traffic is what crossed between zones, with the price of a gigabyte.
type traffic struct {
	crossings record.Crossings
	price     catalog.Money
}

func (t *traffic) usd(from, to time.Duration) float64 {
	return catalog.TrafficUSD(t.crossings.Between(from, to), t.price)
}

func (r *Result) countTraffic(s *scenario.Scenario, all *check.Counts) {
	r.TrafficUSD = r.traffic.usd(0, r.end)
	if payload := s.InputBytes(all.Offered, all.Products) + scenario.ScoreBytes*all.ScoredProducts; payload > 0 {
		r.CrossZoneShare = r.traffic.crossings.Between(0, r.end) / float64(payload)
	}
}

func (r *Result) trafficText() string {
	if len(r.traffic.crossings) == 0 {
		return ""
	}
	return format("%.2f GB crossed a zone, for $%.4f: %.3f times the bytes of the queries and answers",
		r.traffic.crossings.Between(0, r.end)/catalog.Gigabyte, r.TrafficUSD, r.CrossZoneShare)
}
