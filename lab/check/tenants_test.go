package check

import (
	"testing"
	"time"

	"larkspur/internal/base/catalog"
	"larkspur/internal/base/config"
	"larkspur/lab/record"
	"larkspur/lab/record/recordtest"
	"larkspur/lab/scenario"
)

// flooded gives a fifth of the load to web, and has partner double the load from 10 s to 30 s.
// The flood is refused at once. Then one in n of web's queries is refused too, and a query of the flood is answered instead.
func flooded(webWeight float64, n int) func(*run) {
	return floodedAmong(webWeight, n, func(*record.Query) bool { return true })
}

// floodedAmong refuses one in n of those of web's queries that are picked.
func floodedAmong(webWeight float64, n int, pick func(*record.Query) bool) func(*run) {
	return func(r *run) {
		sc := r.Run.Scenario
		sc.Tenants = config.Tenants{{Name: config.DefaultTenant}, {Name: "partner", Weight: 4}, {Name: "web", Weight: webWeight}}
		sc.Traffic = map[string]float64{"web": 0.2, "partner": 0.8}
		sc.Events = []scenario.Event{{At: 10 * s, Flood: &scenario.Flood{
			Tenant: "partner", QPS: recordtest.QPS, Deadline: recordtest.Deadline, For: 20 * s, Clients: 1, Sizes: []catalog.Size{{Products: 90, Weight: 1}},
		}}}
		clients, seen := sc.AllClients(), 0
		for i := range len(r.Rows) {
			q := &r.Rows[i]
			if q.Due < 10*s || q.Due >= 30*s {
				continue
			}
			extra := *q
			extra.ID, extra.Client, extra.Class, extra.Size = q.ID+1<<32, uint16(sc.Clients.Count), record.FloodClass, 90
			refused := &extra
			if clients[q.Client].Tenant == "web" && pick(q) {
				seen++
				if seen%n == 0 {
					refused = q
				}
			}
			shed(refused)
			r.Rows = append(r.Rows, extra)
		}
	}
}

func TestTenantWithinItsShare(t *testing.T) {
	tryPlants(t, []plant{
		{"the flood bears the refusals", flooded(1, int(time.Hour)), nil},
		{"a tenant at its share loses under 1%", flooded(1, 151), nil},
		{"a tenant at its share loses 2%", flooded(1, 49), breaks(TenantShare)},
		{"a tenant over its share loses 2%", flooded(0.9, 49), nil},
	})
}

// The flood lasts a third of the run, so a group that loses 3.4% in it has under 99%. Each 10 s of the tenant's has more.
func TestATenantsGroupsInAFlood(t *testing.T) {
	inSecondQuartile := func(q *record.Query) bool { return q.Size == 20 }
	rare := func(pick func(*record.Query) bool) func(*run) {
		return func(r *run) {
			r.Run.Scenario.Clients.Count = 50
			for i := range r.Rows {
				r.Rows[i].Client, r.Rows[i].Class = uint16(i/4%50), uint8(i/200%10/9)
			}
			floodedAmong(1, 25, pick)(r)
		}
	}
	firstOfWeb := func(r *run) {
		client := -1
		rare(func(q *record.Query) bool {
			if client < 0 {
				client = int(q.Client)
			}
			return int(q.Client) == client
		})(r)
	}
	tryPlants(t, []plant{
		{"a size quartile loses 3.4%", floodedAmong(1, 29, inSecondQuartile), breaks(TenantShare)},
		{"it loses 2.7%", floodedAmong(1, 37, inSecondQuartile), nil},
		{"the tenant is over its share", floodedAmong(0.9, 29, inSecondQuartile), nil},
		{"a class loses 4%", rare(func(q *record.Query) bool { return q.Class == 1 }), breaks(TenantShare)},
		{"a client loses 4%", firstOfWeb, breaks(TenantShare)},
	})
}

func TestAFloodIsAboveTheRatingOnlyInMachineTime(t *testing.T) {
	// The load is 1,000 queries of 90 products a second, and the rating 1,100. A tenth of a flood of 500 a second is refused.
	refused := func(products int) func(*run) {
		return func(r *run) {
			r.Facts.Versions[0].RatedQPS = 1100
			sc := r.Run.Scenario
			sc.Events = []scenario.Event{{At: 10 * s, Flood: &scenario.Flood{
				Tenant: config.DefaultTenant, QPS: 500, Deadline: recordtest.Deadline, For: 20 * s, Clients: 1, Sizes: []catalog.Size{{Products: products, Weight: 1}},
			}}}
			var flood []record.Query
			r.Each(2, 10*s, 30*s, func(q *record.Query) {
				extra := *q
				extra.ID, extra.Client, extra.Class, extra.Size = q.ID+1<<32, 5, record.FloodClass, uint16(products)
				if len(flood)%10 == 0 {
					shed(&extra)
				}
				flood = append(flood, extra)
			})
			r.Rows = append(r.Rows, flood...)
		}
	}
	tryPlants(t, []plant{
		{"tiny queries fit what is spare", refused(1), breaks(InTimeQueries, InTimeGroup)},
		{"larger ones don't", refused(20), nil},
	})
}
