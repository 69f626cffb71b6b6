# At the rating, the open queries of this model take more memory than a dispatcher gives them.
name: wide-and-slow
catalog: {name: slow, features: 256, types: [{name: m, usd_per_hour: 0.1, curve: [[1, 1500], [10000, 2000]]}]}
budget_usd_per_hour: 500
demand_qps: 1000
dispatchers: 2
classes: [{name: all, share: 1, deadline: 5s, sizes: [[200, 1]]}]
load: [{at: 0s, rated: 0.9}, {at: 6s, rated: 0.9}]
