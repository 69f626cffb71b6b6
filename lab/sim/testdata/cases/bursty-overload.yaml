# A small pool is overloaded by bursty arrivals with two deadlines.
name: bursty-overload
catalog: larkspur
budget_usd_per_hour: 3
pool: {accel: 4}
gap_cv: 2
classes:
  - {name: a, share: 1, deadline: 100ms, sizes: ../../../../scenarios/sizes.csv}
  - {name: b, share: 0.5, deadline: 1s, sizes: [[50, 6], [200, 3], [1000, 1]]}
load: [{at: 0s, rated: 1.4}, {at: 25s, rated: 1.4}]
