package metrics

import "larkspur/internal/base/telemetry"

func (out sink) zones(s *telemetry.Status) {
	const parts = "What the cluster costs an hour: its machines, the planned cores of its other roles, and the traffic between zones."
	out.gauge("all_in_dollars", parts, s.AllIn.MachinesUSD, "part", "machines")
	out.gauge("all_in_dollars", parts, s.AllIn.CoresUSD, "part", "cores")
	out.gauge("all_in_dollars", parts, s.AllIn.TrafficUSD, "part", "traffic")
	for _, z := range s.Zones {
		out.gauge("zone_avoided", "1 while the leader takes a zone for lost.", one(z.Avoided), "zone", z.Name)
		out.gauge("zone_offered_qps", "The load that enters in a zone.", z.OfferedQPS, "zone", z.Name)
		out.gauge("zone_crossed_ratio", "The share of a zone's products that go to a dispatcher in another.", z.CrossedShare, "zone", z.Name)
	}
}
