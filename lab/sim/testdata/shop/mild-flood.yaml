# The busiest of twelve shared models is sent a little more than its rating, in cells of seven slots.
name: mild-flood
catalog: catalog.yaml
budget_usd_per_hour: 20
demand_qps: 3000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
models: {count: 12, zipf: 0.5, memory_gb: [4, 1, 3, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: a, share: 0.7, deadline: 80ms, sizes: [[30, 3], [150, 4], [500, 1]], least_scored: 0.3}, {name: b, share: 0.3, deadline: 45ms, sizes: [[20, 2], [80, 1]]}]
load: [{at: 0s, qps: 2850}, {at: 34s, qps: 2850}]
events: [{at: 8s, flood: {tenant: crawler, model: 1, qps: 900, deadline: 100ms, sizes: [[50, 1]], for: 22s}}]
