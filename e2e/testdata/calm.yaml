# Nothing goes wrong. The pool is fixed, since a search for one would take most of a test's CPU.
name: calm
catalog: slow.yaml
budget_usd_per_hour: 2
pool: {big: 1, small: 5}
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 1s, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, qps: 100}
  - {at: 5s, qps: 100}
