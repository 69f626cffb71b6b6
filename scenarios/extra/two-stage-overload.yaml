# Twice the load that the heavy model is rated for. The light one has room for it, and is the fallback.
name: two-stage-overload
catalog: two-stage-heavy
budget_usd_per_hour: 80
demand_qps: 30000
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[1000, 1]]}
models:
  - {name: heavy}
  - {name: light, catalog: two-stage-light, demand_qps: 32000, deadline: 30ms}
pipelines:
  - name: search
    stages: [{model: light}, {model: heavy, best: 100}]
    fallback: light
    top_k: 20
load:
  - {at: 0s, rated: 1}
  - {at: 15s, rated: 1}
  - {at: 15s, rated: 2}
  - {at: 45s, rated: 2}
  - {at: 45s, rated: 1}
  - {at: 60s, rated: 1}
