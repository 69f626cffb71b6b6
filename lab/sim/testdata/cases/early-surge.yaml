# The first 22 s of dark-zone's surge, which here begins 2 s after the start, on a pool that never changes.
name: early-surge
catalog: ../../../../catalogs/market.yaml
budget_usd_per_hour: 1100
demand_qps: 300000
dispatchers: 47
protocol: grpc
controllers: 5
request_bytes: 4096
clients: {count: 200, zipf: 0.8}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
classes:
  - {name: ranking, share: 0.9, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv, least_scored: 0.3}
  - {name: checkout, share: 0.1, deadline: 60ms, sizes: [[20, 2], [60, 1]]}
load:
  - {at: 0s, qps: 300000}
  - {at: 2s, qps: 300000}
  - {at: 24s, qps: 446667}
