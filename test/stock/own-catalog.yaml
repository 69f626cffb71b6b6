name: own
types:
  - {name: cpu, usd_per_hour: 0.05, slots: 4, curve: [[1, 100], [8, 120]], noise_cv: 0.1}
