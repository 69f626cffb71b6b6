# IDs are sent twice, and a dispatcher is killed.
name: stock
catalog: slow.yaml
budget_usd_per_hour: 2
pool: {big: 1, small: 5}
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 4s, qps: 100}
events:
  - {at: 0s, resend: {share: 0.2, after: 20ms, for: 4s}}
  - {at: 1s, kill: {role: dispatcher, count: 1}}
