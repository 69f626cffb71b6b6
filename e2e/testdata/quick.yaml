# Machines for a deadline of 60 ms. A few are enough, so that their processes need little of a test host.
name: quick
types:
  - {name: big, usd_per_hour: 0.6, boot: 1s, slots: 2, curve: [[10, 4], [400, 40]], noise_cv: 0.01}
  - name: small
    usd_per_hour: 0.1
    preemptible: true
    boot: 1s
    curve: [[10, 3], [100, 20]]
    noise_cv: 0.01
    speed_spread: 0.05
    burst: {sustained_share: 0.8, credit: 1s, throttled_speed: 0.5}
