# Nothing goes wrong, unless a test does it from outside.
name: steady
catalog: quick.yaml
budget_usd_per_hour: 2
demand_qps: 1050
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 700}
  - {at: 5s, qps: 700}
