# Five minutes at a rating so low that one miss can break a window.
name: trickle
catalog: larkspur
budget_usd_per_hour: 4
pool: {small: 2}
classes: [{name: r, share: 1, deadline: 100ms, sizes: ../../../../scenarios/sizes.csv}]
load: [{at: 0s, rated: 1}, {at: 300s, rated: 1}]
