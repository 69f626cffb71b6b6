name: faults
catalog: larkspur
budget_usd_per_hour: 3
demand_qps: 300
classes: [{name: ranking, share: 1, deadline: 60ms, sizes: [[30, 3], [400, 1]]}]
load: [{at: 0s, qps: 50}, {at: 30s, qps: 50}]
events:
  - {at: 1s, resend: {share: 0.1, after: 1s, for: 3s}}
  - {at: 5s, pause: {role: dispatcher, count: 2, for: 300ms}}
  - {at: 6s, kill: {role: leader, count: 1, restart_after: 2s, disk: empty}}
  - {at: 12s, reclaim: {type: small, share: 0.2, notice: 12s}}
  - {at: 14s, budget: {usd_per_hour: 2.5}}
  - {at: 15s, price: {type: mid, usd_per_hour: 0.5}}
