# One tenant floods a pool that can only just score one of its queries in the deadline.
name: tight-cell-flood
catalog: larkspur
budget_usd_per_hour: 5
pool: {accel: 8}
classes: [{name: r, share: 1, deadline: 40ms, sizes: ../../../../scenarios/sizes.csv}]
tenants: [{name: web, weight: 3, traffic: 1}, {name: bulk, weight: 1, traffic: 0}]
load: [{at: 0s, rated: 0.74}, {at: 25s, rated: 0.74}]
events: [{at: 2s, flood: {tenant: bulk, qps: 200, deadline: 40ms, sizes: [[10000, 1]], for: 23s}}]
