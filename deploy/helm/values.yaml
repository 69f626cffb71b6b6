# docs/kubernetes.md explains these values, and values.schema.json checks them.

# The image that tools/release builds, once you have pushed it: REGISTRY/larkspur:VERSION. It is required.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# The settings file and the catalog of docs/formats.md. They make version 1 of the cluster's configuration. After that the
# controllers ignore them, so no upgrade can undo a budget cut: change them with `larkspur budget` and the other commands.
# The chart fills in the settings' name, catalog, controllers and dispatchers.
settings:
  budget_usd_per_hour: 2
  demand_qps: 100
  protocol: grpc
  classes:
    - {name: search, share: 1, deadline: 500ms, sizes: [[100, 1]]}
catalog:
  name: example
  types:
    - {name: small, usd_per_hour: 0.057, boot: 3s, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}

# Your model servers. Each entry becomes a Deployment with a larkspur worker beside the server. Without any, the cluster
# rents simulated machines.
workers: {}
#  ranker:
#    replicas: 4
#    type: cpu                      # in the catalog; optional if that has one type
#    model: http://127.0.0.1:8000/v2/models/ranker?per_row=*
#    server:                        # a container, without its name
#      image: registry.example.com/ranker:7
#    volumes: []
#    resources: {}                  # of the worker's own container
#    args: []                       # more flags for `larkspur worker`

# Every role, and every entry of workers, also takes args, env, volumes, volumeMounts, nodeSelector, tolerations, affinity,
# podAnnotations and priorityClassName. No role has a CPU limit by default, since a throttled process misses deadlines.
controller:
  replicas: 3  # 1, 3 or 5. It is fixed at the first install.
  storage: {size: 1Gi, className: ""}
  resources:
    requests: {cpu: 500m, memory: 768Mi}
    limits: {memory: 768Mi}
registrar:
  # There are always three. Their memory follows the load: see docs/ids.md. The limit has room for a million IDs a second
  # from Go clients, and the request for 200,000. Raise the request with the load, or a node that is short of memory may evict one.
  resources:
    requests: {cpu: 250m, memory: 1Gi}
    limits: {memory: 6Gi}
dispatcher:
  replicas: 3
  resources:
    requests: {cpu: "1", memory: 1536Mi}
    limits: {memory: 1536Mi}

# The simulated cloud, and the host agents that run its machines. They exist only while workers is empty.
cloud:
  storage: {size: 1Gi, className: ""}
  resources:
    requests: {cpu: 100m, memory: 256Mi}
    limits: {memory: 256Mi}
host:
  replicas: 2
  resources:
    requests: {cpu: 500m, memory: 1Gi}
    limits: {memory: 1Gi}

# The Service that callers use.
service:
  type: ClusterIP
  annotations: {}
  trafficDistribution: PreferClose  # keeps a caller in its zone while that has a ready dispatcher

credentials:
  # "chart" makes the Secret NAME-tokens at the first install, and keeps it. With "existing", you make it.
  tokens: chart
  # "chart" makes an authority at the first install, keeps it, and issues each Secret NAME-ROLE-tls.
  # "cert-manager" has issuerRef issue them. With "existing", you make them.
  certificates: chart
  issuerRef: {}
  # With "chart": a higher number issues new certificates under the same authority.
  generation: 1
  # More names and IP addresses under which stock TLS clients reach the dispatchers and controllers.
  hosts: []

# Controllers whose disks are all empty found a cluster only before this time, such as 2030-01-31T12:00:00Z. By default it is
# an hour after the chart made the tokens. With existing tokens there is no default.
newClusterUntil: ""

monitoring:
  # These three need the Prometheus Operator's resource types, or for the dashboard, Grafana's sidecar.
  podMonitors: false
  rules: false
  dashboard: false
  labels: {}  # for the PodMonitors and the PrometheusRule, so that your Prometheus selects them

clusterDomain: cluster.local
logLevel: info
