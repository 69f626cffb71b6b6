channels: [conda-forge]
dependencies: [python=3.12, "onnxruntime=1.24.*=*cpu", onnx=1.21, numpy=2.5, ruff=0.16, mypy=1.20]
