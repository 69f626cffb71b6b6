# The queries grow sixfold while the load is a twentieth of the demand. A minute later the load steps up.
name: new-mix-steps-up
catalog: larkspur
budget_usd_per_hour: 60
demand_qps: 2000
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[50, 1]]}]
load: [{at: 0s, qps: 100}, {at: 70s, qps: 100}, {at: 70s, qps: 1900}, {at: 82s, qps: 1900}]
events: [{at: 2s, classes: [{name: r, share: 1, deadline: 60ms, sizes: [[300, 1]]}]}]
