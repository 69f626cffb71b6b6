# A small cell that gains much by longer batches, a little under its rating.
name: few-accelerators
catalog: larkspur
budget_usd_per_hour: 5
pool: {accel: 8}
classes: [{name: r, share: 1, deadline: 45ms, sizes: ../../../../scenarios/sizes.csv}]
load: [{at: 0s, rated: 0.93}, {at: 25s, rated: 0.93}]
