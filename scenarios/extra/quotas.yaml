# The pool has to be pieced together from many types, of very different sizes.
name: quotas
catalog: ../../catalogs/extra/quotas.yaml
budget_usd_per_hour: 50
demand_qps: 12000
clients: {count: 24, zipf: 1.2}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[16, 2], [64, 3], [200, 4], [500, 2], [1000, 0.5]]}
load:
  - {at: 0s, qps: 12000}
  - {at: 60s, qps: 12000}
