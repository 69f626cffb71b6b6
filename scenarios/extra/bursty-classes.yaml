# Four deadlines from 20 ms to 1 s, from a few front ends that send in clumps.
name: bursty-classes
catalog: ../../catalogs/extra/storefront.yaml
budget_usd_per_hour: 60
demand_qps: 12000
clients: {count: 5, zipf: 1.5}
gap_cv: 4
classes:
  - {name: typeahead, share: 0.5, deadline: 20ms, sizes: [[8, 3], [30, 1]]}
  - {name: search, share: 0.3, deadline: 75ms, sizes: [[100, 2], [300, 3], [900, 1]]}
  - {name: home, share: 0.18, deadline: 150ms, sizes: [[400, 2], [1200, 1]]}
  - {name: digest, share: 0.02, deadline: 1s, sizes: [[2000, 2], [6000, 1]]}
load:
  - {at: 0s, qps: 12000}
  - {at: 60s, qps: 12000}
