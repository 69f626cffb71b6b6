# Most of the pool has batch times that vary by a fifth.
name: noisy-machines
catalog: paper-dien
budget_usd_per_hour: 10
pool: {r5n.large: 6, t3.xlarge: 49}
gap_cv: 2
classes: [{name: a, share: 1, deadline: 100ms, sizes: ../../../../scenarios/sizes.csv}]
load: [{at: 0s, rated: 0.1}, {at: 2s, rated: 0.1}]
