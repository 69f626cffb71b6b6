# One query in a hundred has a deadline of 8 ms, which an idle machine meets.
name: rare-urgent-class
catalog: larkspur
budget_usd_per_hour: 5
pool: {small: 40}
classes: [{name: usual, share: 1, deadline: 100ms, sizes: [[400, 1]]}]
load: [{at: 0s, rated: 0.9}, {at: 40s, rated: 0.9}]
events:
  - {at: 1s, classes: [{name: usual, share: 99, deadline: 100ms, sizes: [[400, 1]]}, {name: urgent, share: 1, deadline: 8ms, sizes: [[20, 1]]}]}
