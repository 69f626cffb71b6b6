name: own
catalog: own-catalog.yaml
budget_usd_per_hour: 1
demand_qps: 10
dispatchers: 2
classes: [{name: all, share: 1, deadline: 5s, sizes: [[1, 1]]}]
load: [{at: 0s, qps: 10}, {at: 10s, qps: 10}]
