# Thirty shared models have cells of four machines, and are within their demand.
name: few-accelerators
catalog: gpu-fleet
budget_usd_per_hour: 20
demand_qps: 12000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
tenants: [{name: shop, weight: 3, traffic: 0.75}, {name: crawler, weight: 1, traffic: 0.25}]
models: {count: 30, zipf: 1.3, memory_gb: [4, 1, 3, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: a, share: 0.7, deadline: 80ms, sizes: [[30, 3], [150, 4], [500, 1]]}, {name: b, share: 0.3, deadline: 45ms, sizes: [[20, 2], [80, 1]]}]
load: [{at: 0s, qps: 11400}, {at: 20s, qps: 11400}]
