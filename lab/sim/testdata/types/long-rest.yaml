# One machine with 20 s of credit slows down. It rests for many seconds, to show whether it was throttled.
name: long-rest
catalog: long-credit.yaml
budget_usd_per_hour: 3
pool: {burst: 3, steady: 1}
classes: [{name: a, share: 1, deadline: 60ms, sizes: [[100, 1], [400, 1]]}]
load: [{at: 0s, rated: 0.95}, {at: 30s, rated: 0.95}]
events: [{at: 5s, slow: {type: burst, share: 0.33, factor: 2, for: 25s}}]
