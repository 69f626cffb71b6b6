# Every kind of failure in quick turn, and then 10 s that nothing excuses.
name: faults
catalog: quick.yaml
budget_usd_per_hour: 2
demand_qps: 1050
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 700}
  - {at: 28s, qps: 700}
events:
  - {at: 0s, resend: {share: 0.05, after: 200ms, for: 25s}}
  - {at: 0s, noise: {delay: 3ms, stalls: [{every: 1s, for: 5ms}]}}
  - {at: 1s, kill: {role: dispatcher, count: 1, restart_after: 1s, disk: empty}}
  - {at: 1s, kill: {role: cloud, count: 1, restart_after: 1s}}
  - {at: 2s, kill: {role: leader, count: 1, restart_after: 1s, disk: old}}
  - {at: 3s, kill: {role: registrar, count: 1, restart_after: 1s}}
  - {at: 4s, partition: {role: dispatcher, count: 1, from: [worker], for: 3s}}
  - {at: 5s, pause: {role: worker, count: 1, for: 2s}}
  - {at: 6s, kill: {role: worker, type: small, count: 1}}
  - {at: 7s, slow: {type: small, share: 0.1, factor: 2, for: 1s}}
  - {at: 17s, restart: {role: dispatcher}}
  - {at: 18s, price: {type: big, usd_per_hour: 0.7}}
  - {at: 19s, budget: {usd_per_hour: 1.5}}
