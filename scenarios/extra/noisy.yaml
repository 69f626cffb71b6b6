# The cheapest capacity is the least predictable.
name: noisy
catalog: ../../catalogs/extra/noisy.yaml
budget_usd_per_hour: 40
demand_qps: 8000
clients: {count: 12, zipf: 1}
classes:
  - {name: ads, share: 1, deadline: 80ms, sizes: [[50, 2], [120, 5], [250, 3], [600, 1]]}
load:
  - {at: 0s, qps: 8000}
  - {at: 60s, qps: 8000}
