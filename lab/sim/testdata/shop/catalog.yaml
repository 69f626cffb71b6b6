# Invented figures: one type in three zones, which boots in a moment.
name: quick-zones
features: 16
types:
  - {name: box, zones: [a, b, c], usd_per_hour: 0.1, boot: 2s, memory_gb: 8, curve: [[10, 2], [400, 20]]}
