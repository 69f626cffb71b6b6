# Two of the reference types as straight lines, with boots short enough for a case to see replacements.
name: audit
types:
  - {name: accel, usd_per_hour: 0.526, max_count: 4, boot: 3s, slots: 1, curve: [[10, 6], [4096, 57]], noise_cv: 0.008, speed_spread: 0.02}
  - name: small
    usd_per_hour: 0.057
    preemptible: true
    max_count: 40
    boot: 2s
    slots: 1
    curve: [[10, 3], [1000, 84]]
    noise_cv: 0.009
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
