# The weak point of cells: 64 dispatchers, and five machines that hold four fifths of the capacity.
name: few-large
catalog: ../catalogs/few-large.yaml
budget_usd_per_hour: 100
pool: {wide: 3, fast: 2, small: 260}
dispatchers: 64
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: sizes.csv}
load:
  - {at: 0s, rated: 1}
  - {at: 30s, rated: 1}
