name: long-credit
types:
  - {name: burst, usd_per_hour: 0.25, boot: 60s, slots: 4, curve: [[1, 1.5], [1000, 41.5]], noise_cv: 0.01, burst: {sustained_share: 0.8, credit: 20s, throttled_speed: 0.2}}
  - {name: steady, usd_per_hour: 0.8, boot: 60s, curve: [[1, 4], [1000, 6.5]], noise_cv: 0.01}
