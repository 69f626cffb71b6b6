channels: [conda-forge, nodefaults]
dependencies: [kubernetes-server=1.34, kubernetes-client=1.34, etcd=3.4, kubernetes-helm=4.2.0, python=3.12, tritonclient=2.46, grpcio=1.80, protobuf=6, packaging]
