# A reclaim with the shortest notice that excuses nothing, and no small boxes to rent.
name: reclaim
catalog: quick.yaml
budget_usd_per_hour: 3
demand_qps: 1050
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 840}
  - {at: 16s, qps: 840}
events:
  - {at: 1s, reclaim: {type: small, share: 0.3, notice: 11s, sold_out_for: 60s}}
