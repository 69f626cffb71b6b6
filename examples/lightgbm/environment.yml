channels: [conda-forge]
dependencies: [python=3.12, lightgbm=4, numpy=2, ruff, mypy]
