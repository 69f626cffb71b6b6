# What the example plans for. catalog.yaml is the output of `larkspur profile`.
name: lightgbm
catalog: catalog.yaml
budget_usd_per_hour: 1
demand_qps: 100
dispatchers: 2
classes:
  - {name: ranking, share: 1, deadline: 250ms, sizes: [[20, 6], [200, 3], [800, 1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 10s, qps: 100}
