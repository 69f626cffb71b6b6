# A small pool in one cell, with a dispatcher that stands by. The deadline is long, so that a starved host meets it.
name: failover
catalog: larkspur
budget_usd_per_hour: 5
demand_qps: 300
dispatchers: 2
classes:
  - {name: ranking, share: 1, deadline: 3s, sizes: [[3, 1]]}
