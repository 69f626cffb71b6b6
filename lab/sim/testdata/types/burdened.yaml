# One type slows down on a full budget. The other then gets larger batches, which it runs far slower than its profile says.
name: burdened
catalog: cliff.yaml
actual_catalog: cliff-actual.yaml
budget_usd_per_hour: 1.3
pool: {a: 2, b: 6}
dispatchers: 2
classes:
  - {name: a, share: 1, deadline: 500ms, sizes: [[100, 3], [400, 3], [1000, 1]]}
  - {name: b, share: 0.3, deadline: 2500ms, sizes: [[1000, 1]]}
load: [{at: 0s, rated: 0.9}, {at: 120s, rated: 0.9}]
events: [{at: 15s, slow: {type: a, share: 0.5, factor: 1.7, for: 100s}}]
