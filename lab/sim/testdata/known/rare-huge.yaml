# One query in a hundred needs the whole pool.
name: rare-huge
catalog: larkspur
budget_usd_per_hour: 5
pool: {small: 40}
classes: [{name: r, share: 1, deadline: 60ms, sizes: [[50,99],[10000,1]]}]
load: [{at: 0s, rated: 1}, {at: 400s, rated: 1}]
