# Delay and freezes everywhere, long freezes of dispatchers, and then a cut and a kill, with a fifth of the IDs resent.
name: noisy-resends
catalog: ../rig/catalog.yaml
budget_usd_per_hour: 6.4
demand_qps: 1000
dispatchers: 3
classes: [{name: ranking, share: 1, deadline: 250ms, sizes: [[10, 1], [100, 1], [300, 1], [900, 1]]}]
load: [{at: 0s, qps: 700}, {at: 45s, qps: 700}]
events:
  - {at: 1s, resend: {share: 0.2, after: 300ms, for: 40s}}
  - {at: 2s, noise: {delay: 2ms, stalls: [{every: 2s, for: 30ms}]}}
  - {at: 15s, partition: {role: dispatcher, count: 3, for: 150ms}}
  - {at: 17s, pause: {role: dispatcher, count: 2, for: 460ms}}
  - {at: 20s, kill: {role: dispatcher, count: 2, restart_after: 1s}}
