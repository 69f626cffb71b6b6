# Forty small machines, a deadline of 12 ms, and queries that must be split to meet it.
name: short-deadline
catalog: larkspur
budget_usd_per_hour: 5
pool: {small: 40}
classes: [{name: r, share: 1, deadline: 12ms, sizes: [[20, 9], [200, 1]]}]
load: [{at: 0s, rated: 1}, {at: 12s, rated: 1}]
