# Two deadlines 80 times apart, at the rating, with a dispatcher killed.
name: two-deadlines
catalog: larkspur
seed: 60611
budget_usd_per_hour: 8
pool: {accel: 4, small: 96}
dispatchers: 2
classes:
  - {name: quick, share: 0.8, deadline: 25ms, sizes: [[20, 3], [50, 1]]}
  - {name: slow, share: 0.2, deadline: 2s, sizes: [[1000, 3], [3000, 1]]}
load:
  - {at: 0s, rated: 1.0}
  - {at: 55s, rated: 1.0}
events:
  - {at: 2s, resend: {share: 0.005, after: 200ms, for: 50s}}
  - {at: 15s, kill: {role: dispatcher, count: 1, restart_after: 15s, disk: empty}}
