# One tenant floods with a deadline of 8 ms.
name: urgent-flood
catalog: larkspur
budget_usd_per_hour: 30
demand_qps: 10000
classes: [{name: r, share: 1, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv}]
tenants: [{name: web, weight: 9, traffic: 1}, {name: bulk, weight: 1, traffic: 0}]
load: [{at: 0s, qps: 8000}, {at: 14s, qps: 8000}]
events: [{at: 1s, flood: {tenant: bulk, qps: 60000, deadline: 8ms, sizes: [[20, 1]], for: 13s}}]
