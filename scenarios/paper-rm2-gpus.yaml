# What the KAIROS paper compares its mix with: as many GPUs alone as $2.50 an hour buys.
name: paper-rm2-gpus
catalog: ../catalogs/paper-rm2.yaml
budget_usd_per_hour: 2.5
pool: {g4dn.xlarge: 4}
dispatchers: 1
classes:
  - {name: ranking, share: 1, deadline: 350ms, sizes: sizes.csv}
load:
  - {at: 0s, rated: 1.0}
  - {at: 180s, rated: 1.0}
