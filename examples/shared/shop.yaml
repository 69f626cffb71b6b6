# demo.py copies this file, adds a line for each model, and writes catalog.yaml beside it.
name: shelves
catalog: catalog.yaml
budget_usd_per_hour: 0.15
demand_qps: 100
dispatchers: 1
classes:
  - {name: ranking, share: 1, deadline: 250ms, sizes: [[1, 1], [20, 4], [200, 1]]}
models:
