# The scenario `many-models` with twelve models.
name: twelve-models
catalog: ../../catalogs/gpu-fleet.yaml
budget_usd_per_hour: 300
demand_qps: 300000
clients: {count: 200, zipf: 0.8}
models: {count: 12, zipf: 1.0, memory_gb: [4, 1, 8, 0.5, 2], load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}, refresh_every: 20m, min_zones: 2}
classes:
  - {name: ranking, share: 0.7, deadline: 60ms, sizes: ../sizes.csv}
  - {name: widget, share: 0.3, deadline: 45ms, sizes: [[20, 2], [80, 1]]}
load: [{at: 0s, qps: 285000}, {at: 600s, qps: 285000}]
events:
  - {at: 150s, swap_shares: {models: [3, 10], over: 60s}}
  - {at: 300s, reclaim: {type: gpu-spot, share: 0.3, notice: 120s}}
  - {at: 500s, flood: {tenant: crawler, model: 11, qps: 30000, deadline: 60ms, sizes: [[200, 1]], for: 30s}}
