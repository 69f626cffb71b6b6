# Three models are refreshed in turn, two of them trade their shares, and one is flooded.
name: models
catalog: catalog.yaml
budget_usd_per_hour: 3
demand_qps: 1500
dispatchers: 3
models: {count: 3, zipf: 0.5, refresh_every: 30s}
classes: [{name: ranking, share: 1, deadline: 200ms, sizes: [[50, 1], [150, 1]]}]
load: [{at: 0s, qps: 500}, {at: 39s, qps: 500}]
events:
  - {at: 5s, swap_shares: {models: [1, 3], over: 5s}}
  - {at: 22s, flood: {model: 2, qps: 1000, deadline: 200ms, sizes: [[200, 1]], for: 3s}}
