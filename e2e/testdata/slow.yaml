# Machines some twenty times slower than real ones, for tests that are not about time: any stall fits in the deadline.
name: slow
types:
  - {name: big, usd_per_hour: 0.6, boot: 1s, slots: 2, curve: [[10, 60], [400, 400]], noise_cv: 0.01}
  - name: small
    usd_per_hour: 0.1
    preemptible: true
    boot: 1s
    curve: [[10, 40], [100, 300]]
    noise_cv: 0.01
    speed_spread: 0.05
    burst: {sustained_share: 0.8, credit: 1s, throttled_speed: 0.5}
