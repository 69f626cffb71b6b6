# Callers in three zones move, and then one zone is lost and returns.
name: zones
catalog: catalog.yaml
budget_usd_per_hour: 3
demand_qps: 1000
dispatchers: 3
request_bytes: 2000
clients: {count: 12, zipf: 0.8}
client_zones: {a: 0.5, b: 0.3, c: 0.2}
classes: [{name: ranking, share: 1, deadline: 200ms, sizes: [[50, 1], [150, 1]]}]
load: [{at: 0s, qps: 500}, {at: 40s, qps: 500}]
events:
  - {at: 0s, resend: {share: 0.05, after: 7s, for: 30s}}
  - {at: 2s, client_zones: {a: 0.2, b: 0.5, c: 0.3, over: 4s}}
  - {at: 10s, lose_zone: {zone: b, silent: true, for: 15s}}
