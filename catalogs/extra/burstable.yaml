# Invented figures. Burstable boxes as their data sheet describes them; burstable-actual.yaml has how they behave.
name: burstable
types:
  - name: steady
    usd_per_hour: 0.2
    boot: 20s
    slots: 2
    curve: [[10, 2], [200, 12], [1000, 56]]
    noise_cv: 0.01
    speed_spread: 0.03
  - name: burstable
    usd_per_hour: 0.045
    max_count: 80
    boot: 20s
    curve: [[10, 2.4], [200, 14], [1000, 66]]
    noise_cv: 0.02
    speed_spread: 0.05
    burst: {sustained_share: 0.7, credit: 2s, throttled_speed: 0.4}
