# A reclaim with the shortest notice that excuses nothing, and no small boxes to rent.
name: reclaim
catalog: slow.yaml
budget_usd_per_hour: 3
demand_qps: 150
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 120}
  - {at: 16s, qps: 120}
events:
  - {at: 1s, reclaim: {type: small, share: 0.3, notice: 11s, sold_out_for: 60s}}
