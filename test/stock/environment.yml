channels: [conda-forge]
dependencies: [python=3.12, tritonclient=2.46, grpcio=1.80, protobuf=6, numpy=2.5, packaging, aiohttp, geventhttpclient, grpcurl, curl, ruff=0.16, mypy=1.20]
