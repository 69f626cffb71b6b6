# An assumed model that is a tenth as dear as that of two-stage-heavy.yaml: it scores ten products in the time of one.
name: two-stage-light
types:
  - name: accel  # g4dn.xlarge
    usd_per_hour: 0.526
    boot: 60s
    slots: 1
    curve: [[100, 6.28], [200, 6.75], [500, 7.11], [1000, 7.85], [2000, 9.02], [3000, 10.13], [4000, 11.82], [5000, 12.6], [6000, 13.49], [7000, 15.74], [8000, 16.66], [9000, 17.61], [10000, 18.59], [40960, 56.92]]
    noise_cv: 0.008
    speed_spread: 0.02
  - name: mid  # c5n.2xlarge
    usd_per_hour: 0.432
    boot: 40s
    slots: 4
    curve: [[100, 2.44], [200, 3.2], [500, 4.95], [1000, 8.24], [2000, 15.23], [3000, 23.12], [4000, 31.22], [5000, 38.93], [6000, 45.8], [7000, 54.32], [8000, 61.53], [9000, 69.23], [10000, 77.36]]
    noise_cv: 0.004
    speed_spread: 0.03
  - name: small  # r5n.large
    usd_per_hour: 0.057
    preemptible: true
    boot: 30s
    slots: 1
    curve: [[100, 2.96], [200, 3.79], [500, 5.79], [1000, 9.48], [2000, 17.19], [3000, 24.98], [4000, 33.02], [5000, 41.19], [6000, 49.79], [7000, 57.82], [8000, 66.54], [9000, 75.08], [10000, 83.58]]
    noise_cv: 0.009
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
