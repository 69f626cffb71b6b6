# The WND ranking model on three machine types. Sources and assumptions: docs/formats.md.
name: wide-deep
types:
  - name: accel  # g4dn.xlarge
    usd_per_hour: 0.526
    boot: 60s
    slots: 1
    curve: [[10, 2.42], [20, 2.52], [50, 2.71], [100, 3.07], [200, 3.79], [300, 4.36], [400, 5.18], [500, 5.89], [600, 6.46], [700, 7.28], [800, 8.0], [900, 8.68], [1000, 9.44], [4096, 31.22]]
    noise_cv: 0.013
    speed_spread: 0.02
  - name: mid  # c5n.2xlarge
    usd_per_hour: 0.432
    boot: 40s
    slots: 4
    curve: [[10, 1.97], [20, 1.97], [50, 2.71], [100, 4.14], [200, 7.02], [300, 10.15], [400, 13.76], [500, 16.63], [600, 19.75], [700, 23.1], [800, 26.39], [900, 29.57], [1000, 32.65]]
    noise_cv: 0.013
    speed_spread: 0.03
  - name: small  # r5n.large
    usd_per_hour: 0.057
    preemptible: true
    max_count: 2000
    boot: 30s
    slots: 1
    curve: [[10, 2.18], [20, 2.42], [50, 3.98], [100, 5.25], [200, 8.56], [300, 12.45], [400, 16.81], [500, 19.97], [600, 24.7], [700, 28.14], [800, 30.53], [900, 36.16], [1000, 36.95]]
    noise_cv: 0.021
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
