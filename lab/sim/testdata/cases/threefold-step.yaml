# Two full cells are offered 10% too much, and then three times their rating.
name: threefold-step
catalog: larkspur
budget_usd_per_hour: 67.5
pool: {accel: 50, mid: 46, small: 374}
dispatchers: 2
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv}
load:
  - {at: 0s, rated: 1.1}
  - {at: 2s, rated: 1.1}
  - {at: 2s, rated: 3.0}
  - {at: 12s, rated: 3.0}
