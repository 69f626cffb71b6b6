# Every dispatcher is restarted gracefully, in turn.
name: rolling
catalog: slow.yaml
budget_usd_per_hour: 4
pool: {big: 2, small: 3}
dispatchers: 3
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 1s, sizes: [[10, 1]]}
load:
  - {at: 0s, qps: 200}
  - {at: 20s, qps: 200}
events:
  - {at: 1s, restart: {role: dispatcher}}
