# A tenant floods a quiet shared model, within its share of the whole pool.
name: quiet-model-flood
catalog: catalog.yaml
budget_usd_per_hour: 40
demand_qps: 3000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
tenants: [{name: shop, weight: 3, traffic: 0.75}, {name: crawler, weight: 1, traffic: 0.25}]
models: {count: 30, zipf: 0.5, memory_gb: [4, 1, 3, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: a, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 0.3]], least_scored: 0.3}]
load: [{at: 0s, qps: 2400}, {at: 14s, qps: 2400}]
events: [{at: 2s, flood: {tenant: crawler, model: 30, qps: 3000, deadline: 60ms, sizes: [[50, 1]], for: 12s}}]
