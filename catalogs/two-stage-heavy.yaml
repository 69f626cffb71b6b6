# The types of catalogs/larkspur.yaml without their quotas, which lists of 1,000 products would pass.
name: two-stage-heavy
types:
  - name: accel  # g4dn.xlarge
    usd_per_hour: 0.526
    boot: 60s
    slots: 1
    curve: [[10, 6.28], [20, 6.75], [50, 7.11], [100, 7.85], [200, 9.02], [300, 10.13], [400, 11.82], [500, 12.6], [600, 13.49], [700, 15.74], [800, 16.66], [900, 17.61], [1000, 18.59], [4096, 56.92]]
    noise_cv: 0.008
    speed_spread: 0.02
  - name: mid  # c5n.2xlarge
    usd_per_hour: 0.432
    boot: 40s
    slots: 4
    curve: [[10, 2.44], [20, 3.2], [50, 4.95], [100, 8.24], [200, 15.23], [300, 23.12], [400, 31.22], [500, 38.93], [600, 45.8], [700, 54.32], [800, 61.53], [900, 69.23], [1000, 77.36]]
    noise_cv: 0.004
    speed_spread: 0.03
  - name: small  # r5n.large
    usd_per_hour: 0.057
    preemptible: true
    boot: 30s
    slots: 1
    curve: [[10, 2.96], [20, 3.79], [50, 5.79], [100, 9.48], [200, 17.19], [300, 24.98], [400, 33.02], [500, 41.19], [600, 49.79], [700, 57.82], [800, 66.54], [900, 75.08], [1000, 83.58]]
    noise_cv: 0.009
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
