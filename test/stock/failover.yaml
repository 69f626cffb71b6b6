# A small pool in one cell, with a dispatcher that stands by.
name: failover
catalog: larkspur
budget_usd_per_hour: 5
demand_qps: 300
dispatchers: 2
classes:
  - {name: ranking, share: 1, deadline: 500ms, sizes: [[3, 1]]}
