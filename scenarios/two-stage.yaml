# The load of peak, with lists of 1,000 products. A light model scores each list, and the heavy one its best 100.
# Both run on the GPU of catalogs/gpu-fleet.yaml. The light one is assumed to score ten products in the time of one.
name: two-stage
catalog:
  name: heavy
  types:
    - name: gpu
      usd_per_hour: 1.006
      boot: 150s
      curve: [[10, 1.9], [200, 2.9], [1000, 7.6], [4096, 27.5]]
      noise_cv: 0.015
      speed_spread: 0.02
budget_usd_per_hour: 650
demand_qps: 300000
clients: {count: 32, zipf: 1.0}
classes:
  - {name: ranking, share: 1, deadline: 60ms, sizes: [[1000, 1]]}
models:
  - name: heavy
  - name: light
    catalog:
      name: light
      types:
        - name: gpu
          usd_per_hour: 1.006
          boot: 150s
          curve: [[100, 1.9], [2000, 2.9], [10000, 7.6], [40960, 27.5]]
          noise_cv: 0.015
          speed_spread: 0.02
pipelines:
  - name: search
    stages: [{model: light}, {model: heavy, best: 100}]
    fallback: light
load:
  - {at: 0s, qps: 300000}
  - {at: 60s, qps: 300000}
