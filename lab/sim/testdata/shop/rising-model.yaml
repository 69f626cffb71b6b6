# The start of the swap in `many-models`, at a tenth of its scale.
name: rising-model
dispatchers: 3
catalog: gpu-fleet
budget_usd_per_hour: 30
demand_qps: 30000
clients: {count: 200, zipf: 0.8}
models:
  count: 100
  zipf: 1.0
  memory_gb: [4, 1, 8, 0.5, 2]
  load: {fixed: 2s, per_gb: 2s, slows_calls_by: 1.2}
  refresh_every: 20m
  min_zones: 2
classes:
  - {name: ranking, share: 0.7, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv}
  - {name: widget, share: 0.3, deadline: 45ms, sizes: [[20, 2], [80, 1]]}
load:
  - {at: 0s, qps: 28500}
  - {at: 14s, qps: 28500}
events:
  - {at: 5s, swap_shares: {models: [3, 60], over: 60s}}
seed: 5
