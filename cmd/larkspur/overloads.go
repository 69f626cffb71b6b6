package main

import "larkspur/internal/base/telemetry"

// showOverloads names the model versions that get more than their own rating, which the cluster's sums can hide.
func showOverloads(t table, models []telemetry.Model) {
	for _, m := range models {
		for _, v := range m.Versions {
			if v.OfferedQPS > v.RatedQPS {
				t.row("over rating\t%s/%s gets %.0f queries/s, and is rated for %.0f", m.Name, v.Version, v.OfferedQPS, v.RatedQPS)
			}
		}
	}
}
