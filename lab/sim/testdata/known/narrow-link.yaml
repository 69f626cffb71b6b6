# Four machines, whose links the test makes slower than they are.
name: narrow-link
catalog: ../shop/catalog.yaml
budget_usd_per_hour: 1
pool: {box/a: 4}
classes: [{name: a, share: 1, deadline: 200ms, sizes: [[200, 1]]}]
load: [{at: 0s, qps: 300}, {at: 5s, qps: 300}]
