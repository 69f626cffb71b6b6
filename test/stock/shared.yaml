name: shared
catalog: shared-catalog.yaml
budget_usd_per_hour: 1
demand_qps: 10
dispatchers: 2
classes: [{name: all, share: 1, deadline: 5s, sizes: [[1, 1]]}]
models: [{name: images, memory_gb: 1}, {name: words, memory_gb: 1}]
