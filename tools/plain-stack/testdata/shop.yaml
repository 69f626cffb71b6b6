name: shop
catalog: ../../../catalogs/market.yaml
budget_usd_per_hour: 10
demand_qps: 200
dispatchers: 3
request_bytes: 64
clients: {count: 6}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
models: {count: 3, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 20s, sizes: [[10, 3], [400, 1]], least_scored: 0.3}
load:
  - {at: 0s, qps: 200}
  - {at: 2s, qps: 200}
