# A tenant floods a slow dispatcher by unary gRPC, with more calls than it could even turn away.
name: slow-host-stock-flood
catalog: larkspur
protocol: grpc
budget_usd_per_hour: 40
demand_qps: 15000
dispatchers: 1
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}]
tenants: [{name: web, weight: 1, traffic: 1}, {name: bulk, weight: 0, traffic: 0}]
load: [{at: 0s, qps: 400}, {at: 6s, qps: 400}]
events:
  - {at: 0s, slow_host: {role: dispatcher, count: 1, factor: 4, for: 60s}}
  - {at: 1s, flood: {tenant: bulk, qps: 14000, deadline: 60ms, sizes: [[100, 1], [400, 1]], for: 5s, clients: 8}}
