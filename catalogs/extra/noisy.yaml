# Invented figures. The cheap type shares its host with strangers, and its call times vary by a quarter.
name: noisy
types:
  - name: dedicated
    usd_per_hour: 0.34
    boot: 40s
    slots: 4
    curve: [[10, 2], [100, 7], [1000, 58]]
    noise_cv: 0.02
    speed_spread: 0.02
  - name: shared
    usd_per_hour: 0.09
    preemptible: true
    boot: 20s
    slots: 2
    curve: [[10, 2.5], [100, 8], [1000, 66]]
    noise_cv: 0.25
    speed_spread: 0.2
