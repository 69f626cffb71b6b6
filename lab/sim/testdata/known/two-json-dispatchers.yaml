# One of three dispatchers dies, and the other two are rated for less than the machines.
name: two-json-dispatchers
catalog: ../shop/catalog.yaml
budget_usd_per_hour: 10
pool: {box/a: 30, box/b: 30, box/c: 30}
dispatchers: 3
protocol: rest
client_zones: {a: 0.5, b: 0.3, c: 0.2}
classes: [{name: a, share: 1, deadline: 200ms, sizes: [[100, 1], [900, 1]]}]
load: [{at: 0s, rated: 0.1}, {at: 15s, rated: 0.1}]
events: [{at: 1s, kill: {role: dispatcher, count: 1, restart_after: 12s}}]
