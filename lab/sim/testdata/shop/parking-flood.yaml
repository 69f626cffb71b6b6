# One of two models is flooded. Play it on hosts that are short of CPU.
name: parking-flood
catalog: catalog.yaml
budget_usd_per_hour: 20
demand_qps: 8000
dispatchers: 1
models: {count: 2, zipf: 4}
classes: [{name: a, share: 1, deadline: 40ms, sizes: [[50, 1], [150, 1]]}]
load: [{at: 0s, qps: 3000}, {at: 5s, qps: 3000}]
events: [{at: 0s, flood: {tenant: crawler, model: 1, qps: 15000, deadline: 40ms, sizes: [[50, 1]], for: 5s}}]
