name: cliff
types:
  - {name: a, usd_per_hour: 0.5, boot: 20s, curve: [[1, 40], [4096, 400]], noise_cv: 0.01}
  - {name: b, usd_per_hour: 0.05, boot: 15s, curve: [[1, 160], [300, 330], [1000, 2250]], noise_cv: 0.01, speed_spread: 0.05}
