# Every controller and registrar is replaced by one at a new address, in turn, at the rated load. Then again, with kills in the middle.
name: moving-house
catalog: ../../catalogs/larkspur.yaml
budget_usd_per_hour: 650
demand_qps: 300000
dispatchers: 16
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: ../sizes.csv}
load:
  - {at: 0s, qps: 297000}
  - {at: 80s, qps: 297000}
events:
  - {at: 0s, resend: {share: 0.005, after: 200ms, for: 79s}}
  - {at: 0s, resend: {share: 0.005, after: 25s, for: 54s}}
  - {at: 8s, replace: {role: controller, count: 3}}
  - {at: 8s, replace: {role: registrar, count: 3}}
  - {at: 35s, replace: {role: controller, count: 3}}
  - {at: 35s, replace: {role: registrar, count: 3}}
  - {at: 36s, kill: {role: leader, count: 1, restart_after: 2s, disk: old}}
  - {at: 43s, kill: {role: controller, count: 1, restart_after: 8s, disk: empty}}
  - {at: 48s, pause: {role: dispatcher, count: 1, for: 20s}}
  - {at: 52s, kill: {role: registrar, count: 1, restart_after: 1s}}
  - {at: 56s, kill: {role: leader, count: 1, restart_after: 2s}}
