package report

import (
	"math"
	"strings"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/node"
)

// CountCores sets the result's all-in cost, from the cores planned for dispatchers, registrars and controllers.
// Call it before CountFrom.
func (r *Result) CountCores(cores float64) {
	r.PlannedCores = cores
	r.USDPerBillionAllIn = r.allIn(r.USDBilled, 0, r.InTime)
}

// allIn returns the cost of a billion answers from some time on, with the planned cores and the traffic between zones. It is
// nil if the cores are not known.
func (r *Result) allIn(billed float64, from time.Duration, inTime uint64) *float64 {
	if r.PlannedCores == 0 {
		return nil
	}
	hours := (r.end - from).Hours()
	hourly := catalog.NewAllIn(billed/hours, r.PlannedCores, r.traffic.usd(from, r.end)/hours, 0)
	return perBillion(hourly.TotalUSD*hours, inTime)
}

func costText(machines, allIn *float64) string {
	text := format("$%.2f a billion in-time answers", *machines)
	if allIn != nil {
		text += format("; $%.2f with the cores of dispatchers, registrars and controllers, and any traffic between zones", *allIn)
	}
	return text
}

// writingRoles are those whose writes are reported, in the order of a query's way.
var writingRoles = []node.Role{node.Client, node.Dispatcher, node.Worker, node.Registrar, node.Controller}

// CountWrites sets the result's WritesPerQuery, from each role's socket writes during the run.
func (r *Result) CountWrites(writes map[node.Role]float64) {
	r.WritesPerQuery = map[node.Role]float64{}
	for _, role := range writingRoles {
		r.WritesPerQuery[role] = math.Round(1e5*writes[role]/float64(max(1, r.Offered))) / 1e5
	}
}

func (r *Result) writesText() string {
	if r.WritesPerQuery == nil {
		return ""
	}
	total, parts := 0.0, []string{}
	for _, role := range writingRoles {
		total += r.WritesPerQuery[role]
		parts = append(parts, format("%s %.4f", role, r.WritesPerQuery[role]))
	}
	return format("%.3f a query: %s", total, strings.Join(parts, ", "))
}
