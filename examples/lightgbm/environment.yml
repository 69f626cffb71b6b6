channels: [conda-forge]
dependencies: [python=3.12, lightgbm=4.7, numpy=2.5, pyarrow=25, ruff=0.16, mypy=1.20]
