# The busiest shared model and a quiet one trade their shares at once.
name: sudden-swap
catalog: market
budget_usd_per_hour: 30
demand_qps: 8000
dispatchers: 3
clients: {count: 12, zipf: 0.5}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
models: {count: 30, zipf: 1, memory_gb: [4, 1, 8, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, min_zones: 2}
classes: [{name: ranking, least_scored: 0.3, share: 1, deadline: 60ms, sizes: [[30, 3], [150, 4], [400, 2], [1000, 1]]}]
load: [{at: 0s, rated: 0.95}, {at: 12s, rated: 0.95}]
events: [{at: 2s, swap_shares: {models: [1, 15]}}]
