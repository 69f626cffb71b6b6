# The load is so light that one type has no work, and then most of that type slows down.
name: idle-slow
catalog: ../../../../catalogs/extra/burstable.yaml
budget_usd_per_hour: 3.4
pool: {burstable: 26, steady: 11}
classes: [{name: a, share: 1, deadline: 300ms, sizes: [[500, 1]]}]
load: [{at: 0s, rated: 0.25}, {at: 25s, rated: 0.25}]
events: [{at: 5s, slow: {type: burstable, share: 0.8, factor: 1.5, for: 20s}}]
