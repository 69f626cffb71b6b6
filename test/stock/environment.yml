channels: [conda-forge]
dependencies: [python=3.12, tritonclient, grpcio>=1.64, protobuf, packaging, aiohttp, geventhttpclient, grpcurl, curl, ruff, mypy]
