# Calls that are too large are as wasteful as calls that are too small.
name: cache-cliff
catalog: ../../catalogs/extra/cache-cliff.yaml
budget_usd_per_hour: 60
demand_qps: 10000
clients: {count: 16, zipf: 0.5}
classes:
  - {name: feed, share: 1, deadline: 50ms, sizes: [[24, 3], [60, 4], [150, 3], [300, 2], [800, 1]]}
load:
  - {at: 0s, qps: 10000}
  - {at: 60s, qps: 10000}
