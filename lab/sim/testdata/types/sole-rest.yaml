# The only machine of its type slows down, and rests for many seconds.
name: sole-rest
catalog: long-credit.yaml
budget_usd_per_hour: 1.9
pool: {burst: 1, steady: 2}
classes: [{name: a, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}]
load: [{at: 0s, rated: 0.85}, {at: 30s, rated: 0.85}]
events: [{at: 5s, slow: {type: burst, share: 1, factor: 1.7, for: 25s}}]
