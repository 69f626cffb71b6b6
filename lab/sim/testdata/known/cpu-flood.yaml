# One tenant floods by the Go client, on cores that are too slow for so many queries.
name: cpu-flood
catalog: larkspur
budget_usd_per_hour: 10
demand_qps: 2000
dispatchers: 2
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[100, 1]]}]
tenants: [{name: web, weight: 9, traffic: 1}, {name: bulk, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 1000}, {at: 11s, qps: 1000}]
events: [{at: 1s, flood: {tenant: bulk, qps: 32000, deadline: 60ms, sizes: [[100, 1]], for: 10s}}]
