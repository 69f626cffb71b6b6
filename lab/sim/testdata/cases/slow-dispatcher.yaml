# The only dispatcher limits the rating. Its host is slow throughout, and twice as slow from 8 s to 18 s.
name: slow-dispatcher
catalog: larkspur
budget_usd_per_hour: 100
pool: {accel: 80}
dispatchers: 1
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 100ms, sizes: ../../../../scenarios/sizes.csv}
load: [{at: 0s, qps: 3200}, {at: 28s, qps: 3200}]
events:
  - {at: 0s, slow_host: {role: dispatcher, count: 1, factor: 6, for: 28s}}
  - {at: 8s, slow_host: {role: dispatcher, count: 1, factor: 2, for: 10s}}
