# Invented figures. The boxes of burstable.yaml sustain less than it says, have less credit, and fall further.
name: burstable-actual
types:
  - name: burstable
    usd_per_hour: 0.045
    curve: [[10, 2.4], [200, 14], [1000, 66]]
    noise_cv: 0.02
    speed_spread: 0.05
    burst: {sustained_share: 0.55, credit: 500ms, throttled_speed: 0.3}
