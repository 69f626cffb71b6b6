# Three times the rating, and then less than it.
name: overload
catalog: quick.yaml
budget_usd_per_hour: 0.55
dispatchers: 2
clients: {count: 4}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[10, 3], [40, 1]]}
load:
  - {at: 0s, rated: 3}
  - {at: 11s, rated: 3}
  - {at: 11s, rated: 0.8}
  - {at: 22s, rated: 0.8}
