# Few queries, of up to 10,000 products.
name: large-queries
catalog: ../../catalogs/extra/retrieval.yaml
budget_usd_per_hour: 40
demand_qps: 1500
clients: {count: 6}
classes:
  - {name: candidates, share: 1, deadline: 120ms, sizes: [[500, 2], [2000, 4], [5000, 3], [10000, 1]]}
load:
  - {at: 0s, qps: 1500}
  - {at: 60s, qps: 1500}
