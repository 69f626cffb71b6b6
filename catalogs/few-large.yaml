# An invented catalog, in which one machine can do the work of hundreds. The small box is the one in larkspur.yaml.
name: few-large
types:
  - name: wide  # many slots: 32 of larkspur.yaml's accelerators behind one worker
    usd_per_hour: 16.8
    boot: 60s
    slots: 32
    curve: [[10, 6.28], [20, 6.75], [50, 7.11], [100, 7.85], [200, 9.02], [300, 10.13], [400, 11.82], [500, 12.6], [600, 13.49], [700, 15.74], [800, 16.66], [900, 17.61], [1000, 18.59], [4096, 56.92]]
    noise_cv: 0.008
    speed_spread: 0.02
  - name: fast  # one slot, as quick as 25 of those accelerators
    usd_per_hour: 13.1
    boot: 60s
    slots: 1
    curve: [[100, 3], [32768, 18.5]]
    noise_cv: 0.008
    speed_spread: 0.02
  - name: small
    usd_per_hour: 0.057
    preemptible: true
    boot: 30s
    slots: 1
    curve: [[10, 2.96], [20, 3.79], [50, 5.79], [100, 9.48], [200, 17.19], [300, 24.98], [400, 33.02], [500, 41.19], [600, 49.79], [700, 57.82], [800, 66.54], [900, 75.08], [1000, 83.58]]
    noise_cv: 0.009
    speed_spread: 0.1
    burst: {sustained_share: 0.8, credit: 200ms, throttled_speed: 0.5}
