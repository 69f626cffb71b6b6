# Invented figures. The accelerator is the best buy, but its fixed cost nearly fills the shortest deadline.
name: storefront
types:
  - name: gpu
    usd_per_hour: 0.7
    boot: 60s
    slots: 2
    curve: [[10, 11], [1000, 22], [6000, 80]]
    noise_cv: 0.03
    speed_spread: 0.03
  - name: cpu
    usd_per_hour: 0.36
    boot: 35s
    slots: 4
    curve: [[5, 0.9], [50, 3.2], [500, 27], [2000, 108]]
    noise_cv: 0.04
    speed_spread: 0.04
