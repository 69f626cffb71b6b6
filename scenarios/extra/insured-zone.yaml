# dark-zone with the zone insured, for callers who take no short answer. It ends before the surge.
name: insured-zone
catalog: ../../catalogs/market.yaml
budget_usd_per_hour: 1100
demand_qps: auto
insure_zone: true
protocol: grpc
controllers: 5
request_bytes: 4096
clients: {count: 200, zipf: 0.8}
client_zones: {a: 0.4, b: 0.35, c: 0.25}
classes:
  - {name: ranking, share: 0.9, deadline: 60ms, sizes: ../sizes.csv}
  - {name: checkout, share: 0.1, deadline: 60ms, sizes: [[20, 2], [60, 1]]}
load:
  - {at: 0s, qps: 300000}
  - {at: 480s, qps: 300000}
events:
  - {at: 120s, lose_zone: {zone: b, silent: true, for: 240s}}
