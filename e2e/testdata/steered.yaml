# A small pool behind three gateways, for callers that use xDS.
name: steered
catalog: larkspur
protocol: grpc
budget_usd_per_hour: 5
demand_qps: 600
dispatchers: 3
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 100ms, sizes: [[3, 1]]}
