# scenarios/two-stage.yaml on the types of peak, of which the small CPUs are cheapest. Its 6,500 machines are too many for a bench on one host.
name: two-stage-cpus
catalog: two-stage-heavy
budget_usd_per_hour: 500
demand_qps: 300000
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[1000, 1]]}
models:
  - {name: heavy}
  - {name: light, catalog: two-stage-light}
pipelines:
  - name: search
    stages: [{model: light}, {model: heavy, best: 100}]
    fallback: light
load:
  - {at: 0s, qps: 300000}
  - {at: 60s, qps: 300000}
