# A small pool with a long deadline, which goes from an overload straight to its rating.
name: after-an-overload
catalog: larkspur
budget_usd_per_hour: 4
pool: {small: 8}
classes: [{name: r, share: 1, deadline: 3s, sizes: ../../../../scenarios/sizes.csv}]
load: [{at: 0s, rated: 1.3}, {at: 15s, rated: 1.3}, {at: 15s, rated: 1}, {at: 30s, rated: 1}]
