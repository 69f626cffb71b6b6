# Invented figures. Nine types in a crowded region: all but the worst buy are rationed.
name: quotas
types:
  - {name: gpu-large, usd_per_hour: 2.4, max_count: 2, boot: 120s, slots: 2, curve: [[10, 3.5], [1000, 8], [8192, 42]], noise_cv: 0.01, speed_spread: 0.01}
  - {name: gpu-small, usd_per_hour: 0.6, max_count: 4, boot: 60s, curve: [[10, 5], [1000, 17], [2048, 30]], noise_cv: 0.01, speed_spread: 0.02}
  - {name: gpu-spot, usd_per_hour: 0.24, max_count: 3, preemptible: true, boot: 60s, curve: [[10, 5], [1000, 17], [2048, 30]], noise_cv: 0.02, speed_spread: 0.02}
  - {name: asic, usd_per_hour: 0.37, max_count: 3, boot: 90s, slots: 4, curve: [[256, 14]], noise_cv: 0.002}
  - {name: arm-spot, usd_per_hour: 0.11, max_count: 12, preemptible: true, boot: 25s, slots: 2, curve: [[10, 2.6], [100, 8.5], [1000, 70]], noise_cv: 0.02, speed_spread: 0.05}
  - {name: arm, usd_per_hour: 0.29, max_count: 8, boot: 25s, slots: 4, curve: [[10, 2.6], [100, 8.5], [1000, 70]], noise_cv: 0.01, speed_spread: 0.02}
  - {name: x86-spot, usd_per_hour: 0.06, max_count: 20, preemptible: true, boot: 30s, curve: [[10, 2.2], [100, 7.5], [1000, 62]], noise_cv: 0.03, speed_spread: 0.1}
  - name: tiny
    usd_per_hour: 0.02
    max_count: 15
    boot: 20s
    curve: [[10, 3.5], [100, 12], [400, 44]]
    noise_cv: 0.05
    speed_spread: 0.1
    burst: {sustained_share: 0.4, credit: 1s, throttled_speed: 0.3}
  - {name: x86, usd_per_hour: 0.77, boot: 40s, slots: 8, curve: [[10, 2.2], [100, 7.5], [1000, 62]], noise_cv: 0.01, speed_spread: 0.02}
