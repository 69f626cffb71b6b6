# Invented figures. A model whose activations outgrow the cache, so that each type's best call is a middle one.
name: cache-cliff
types:
  - name: gpu  # best at 512 products
    usd_per_hour: 0.8
    boot: 50s
    curve: [[1, 4.2], [64, 4.0], [256, 5.5], [512, 8], [640, 15], [1024, 27], [2048, 62]]
    noise_cv: 0.02
    speed_spread: 0.02
  - name: cpu  # best at 128 products
    usd_per_hour: 0.17
    boot: 30s
    slots: 2
    curve: [[1, 1.8], [32, 3.2], [128, 8], [192, 16], [256, 24], [512, 58], [1024, 130]]
    noise_cv: 0.03
    speed_spread: 0.05
