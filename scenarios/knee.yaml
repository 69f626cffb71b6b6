# Small boxes at 95% of their sustained 1,800 queries a second, then with 10% more load. Run it with --policy least-request.
# The deadline is long so that the knee shows as latency, not as refusals.
name: knee
catalog: ../catalogs/larkspur.yaml
budget_usd_per_hour: 2
pool: {small: 30}
dispatchers: 1
classes:
  - {name: ranking, share: 1, deadline: 10s, sizes: [[100, 1], [200, 1]]}
load:
  - {at: 0s, qps: 1710}
  - {at: 15s, qps: 1710}
  - {at: 15s, qps: 1881}
  - {at: 30s, qps: 1881}
