# What the example plans for. catalog.yaml is the output of `larkspur profile`.
name: lightgbm
catalog: catalog.yaml
budget_usd_per_hour: 1
demand_qps: 100
dispatchers: 2
classes:
  - {name: ranking, share: 1, deadline: 5s, sizes: [[20, 6], [200, 3], [800, 1]]} # so long that even a profile of a starved host has a plan
load:
  - {at: 0s, qps: 100}
  - {at: 10s, qps: 100}
