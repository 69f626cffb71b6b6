# Invented figures. A light first-stage model. Only the dearer type takes 10,000 products in one call.
name: retrieval
types:
  - name: gpu
    usd_per_hour: 1.0
    boot: 70s
    curve: [[100, 6], [2000, 13], [10000, 45]]
    noise_cv: 0.015
    speed_spread: 0.02
  - name: cpu
    usd_per_hour: 0.15
    preemptible: true
    boot: 30s
    slots: 2
    curve: [[100, 3.5], [1000, 24], [3000, 72]]
    noise_cv: 0.03
    speed_spread: 0.08
