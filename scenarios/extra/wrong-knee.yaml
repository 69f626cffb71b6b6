# The catalog overstates what the cheap boxes sustain, and nobody is told. The morning's load rises to 80% of the plan.
name: wrong-knee
catalog: ../../catalogs/extra/burstable.yaml
actual_catalog: ../../catalogs/extra/burstable-actual.yaml
budget_usd_per_hour: 20
demand_qps: 6000
classes:
  - {name: related, share: 1, deadline: 70ms, sizes: [[40, 2], [160, 5], [480, 2]]}
load:
  - {at: 0s, qps: 3000}
  - {at: 20s, qps: 4800}
  - {at: 60s, qps: 4800}
