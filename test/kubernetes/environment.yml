channels: [conda-forge, nodefaults]
dependencies: [kubernetes-server=1.34, kubernetes-client=1.34, etcd, kubernetes-helm=4, python=3.12, tritonclient, grpcio>=1.68, protobuf, packaging]
