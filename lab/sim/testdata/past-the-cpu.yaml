# One dispatcher is offered what its core nearly holds, and then half as much again, as when one of three is lost.
name: past-the-cpu
catalog: {name: fast, types: [{name: gpu, usd_per_hour: 0.9, curve: [[10, 5], [500, 10], [3000, 40]]}]}
budget_usd_per_hour: 300
pool: {gpu: 220}
dispatchers: 1
clients: {count: 250, zipf: 0.8}
classes:
  - {name: list, share: 0.7, deadline: 70ms, sizes: [[200, 2], [600, 3], [1500, 1]], least_scored: 0.4}
  - {name: basket, share: 0.3, deadline: 50ms, sizes: [[30, 1]]}
request_bytes: 6000
load: [{at: 0s, qps: 20000}, {at: 2s, qps: 20000}, {at: 2.1s, qps: 33000}, {at: 6s, qps: 33000}]
