# The machines and the dispatchers have room for the load, and the registrars don't.
name: full-registrars
catalog: {name: fast, types: [{name: gpu, usd_per_hour: 0.9, curve: [[10, 5], [500, 10], [3000, 40]]}]}
budget_usd_per_hour: 300
pool: {gpu: 70}
dispatchers: 2
clients: {count: 8, zipf: 0}
classes:
  - {name: list, share: 1, deadline: 60ms, sizes: [[50, 1]]}
load: [{at: 0s, qps: 40000}, {at: 4s, qps: 40000}]
events:
  - {at: 0s, slow_host: {role: registrar, count: 3, factor: 11, for: 60s}}
