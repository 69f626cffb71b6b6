# One tenant's many queries of 8 ms, at or below the rating. Play it at scale 0.1.
name: urgent-under-the-rating
catalog: larkspur
budget_usd_per_hour: 650
demand_qps: 300000
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv}
tenants:
  - {name: web, weight: 6, traffic: 0.7}
  - {name: app, weight: 2, traffic: 0.2}
  - {name: partner, weight: 1, traffic: 0.1}
  - {name: other, weight: 1, traffic: 0}
  - {name: bulk, weight: 0, traffic: 0}
load:
  - {at: 0s, qps: 240000}
  - {at: 8s, qps: 240000}
events:
  - {at: 2s, flood: {tenant: partner, qps: 200000, deadline: 8ms, sizes: [[20, 1]], for: 6s}}
