name: chart
types:
  - {name: small, usd_per_hour: 0.057, preemptible: true, boot: 3s, curve: [[10, 6], [100, 45], [400, 175]]}
