# No fault: one very fast machine, and 600 that are 7,000 times slower, at their rating.
name: fast-and-slow
catalog:
  name: fast-and-slow
  features: 32
  types:
    - {name: fast, usd_per_hour: 4, slots: 2, curve: [[1, 0.6], [16384, 3.6]], noise_cv: 0.02}
    - {name: slow, usd_per_hour: 0.045, curve: [[1, 11.5], [20, 25.8], [100, 75.4], [200, 144.6]], noise_cv: 0.17, speed_spread: 0.19}
budget_usd_per_hour: 100
pool: {fast: 1, slow: 600}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: ../../../../scenarios/sizes.csv}
load: [{at: 0s, rated: 1}, {at: 4s, rated: 1}]
