# Simulated machines run 100 times slower: all for a moment, and then a third for long.
name: slow-and-cured
catalog: ../rig/catalog.yaml
budget_usd_per_hour: 3.2
demand_qps: 1000
dispatchers: 2
classes: [{name: ranking, share: 1, deadline: 250ms, sizes: [[10, 1], [100, 1], [300, 1], [900, 1]]}]
load: [{at: 0s, qps: 900}, {at: 55s, qps: 900}]
events:
  - {at: 1s, resend: {share: 0.02, after: 200ms, for: 50s}}
  - {at: 2s, slow: {type: small, share: 1, factor: 100, for: 100ms}}
  - {at: 18s, slow: {type: small, share: 0.33, factor: 100, for: 12s}}
