# Nothing goes wrong.
name: calm
catalog: slow.yaml
budget_usd_per_hour: 2
demand_qps: 150
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 5s, qps: 100}
