# What the example plans for. catalog.yaml is the output of `larkspur profile`, with a start command added.
name: dlrm
catalog: catalog.yaml
budget_usd_per_hour: 1
demand_qps: 100
dispatchers: 2
classes:
  - {name: ranking, share: 1, deadline: 500ms, sizes: [[15, 6], [250, 3], [2500, 0.1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 10s, qps: 100}
