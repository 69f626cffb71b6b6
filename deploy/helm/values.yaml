# docs/kubernetes.md explains these values, and values.schema.json checks them.

# The image that tools/release builds, once you have pushed it: REGISTRY/larkspur:VERSION. It is required.
image: ""
imagePullPolicy: IfNotPresent
imagePullSecrets: []

# The settings file and the catalog of docs/formats.md. They found the cluster, and each revision gives them to `larkspur apply`.
# That changes only what you have changed here, so no upgrade undoes a budget cut.
# The chart fills in the settings' name, catalog, controllers and dispatchers, and each type's instance_types.
settings:
  budget_usd_per_hour: 2
  demand_qps: 100
  protocol: grpc
  classes:
    - {name: search, share: 1, deadline: 500ms, sizes: [[100, 1]]}
catalog:
  name: example
  types:
    - {name: small, usd_per_hour: 0.057, preemptible: true, boot: 3s, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}

# Whether a type with no model_url is simulated, with made-up scores. Otherwise such a type is refused. The example catalog above,
# while it is unchanged, is simulated anyway.
simulate: false

# The Pods that the controllers rent. Each type of the catalog gets a PodTemplate.
machines:
  # How long a Pod counts against the budget after its end. Set it to the time that your autoscaler takes to remove an
  # empty node: about 3m for Karpenter with consolidateAfter 0s, and over 10m for the cluster autoscaler. Fixed nodes need 0s.
  hold: 3m
  # What each type's Pod has beside the worker, and where it runs. The type's price must cover that.
  types: {}
  #  cpu:
  #    server:                      # a container, without its name
  #      image: registry.example.com/{model}:{version}
  #      resources: {requests: {cpu: "2", memory: 4Gi}}
  #    nodeSelector: {node.kubernetes.io/instance-type: c7i.xlarge, karpenter.sh/capacity-type: spot}
  #    resources: {}                # of the worker's own container
  #    terminationGracePeriodSeconds: 120  # how long it serves after an eviction, so it should cover a boot
  # Whether the controllers look for these taints on the nodes, which takes a ClusterRole. Each stands for so much notice.
  watchNodes: true
  taints:
    aws-node-termination-handler/spot-itn: 2m
    aws-node-termination-handler/asg-lifecycle-termination: 2m
    cloud.google.com/impending-node-termination: 30s
    karpenter.sh/disrupted: 2m
    ToBeDeletedByClusterAutoscaler: 2m

# Model servers that you scale yourself, outside the budget. Each entry becomes a Deployment with a larkspur worker beside the
# server. With any, the cluster rents only the types under machines.types.
workers: {}
#  ranker:
#    replicas: 4
#    type: cpu                      # in the catalog; optional if that has one type
#    model: http://127.0.0.1:8000/v2/models/ranker
#    server:                        # a container, without its name
#      image: registry.example.com/ranker:7
#    volumes: []
#    resources: {}                  # of the worker's own container
#    args: []                       # more flags for `larkspur worker`

# Every role, and every entry of workers or machines.types, also takes args, env, volumes, volumeMounts,
# nodeSelector, tolerations, affinity, podAnnotations and priorityClassName.
# No role has a CPU limit by default, since a throttled process misses deadlines.
controller:
  replicas: 3  # 1, 3 or 5. It is fixed at the first install.
  storage: {size: 1Gi, className: ""}  # fixed too
  resources:
    requests: {cpu: 500m, memory: 768Mi}
    limits: {memory: 768Mi}
registrar:
  # There are always three. Their memory follows the load: see docs/ids.md. The limit has room for 166,000 IDs a second, which
  # bounds the rating, and the request for 26,000. Raise the request with the load, or a node that is short of memory may evict one.
  resources:
    requests: {cpu: 250m, memory: 1Gi}
    limits: {memory: 6Gi}
  storage: {size: 6Gi, className: ""}  # It takes up to 65 KB for each ID a second, so this is for 100,000. It is fixed at the first install.
dispatcher:
  replicas: 3
  # Leaves their number to an HPA or KEDA. Until that acts there is one, so give it a minimum.
  autoscaled: false
  # The chart issues certificates for this many, or for replicas if that is more. No further one can start.
  maxReplicas: 32
  # A core is enough for about 8,000 queries a second by gRPC, and 5,000 by REST. The chart refuses a request that is too small for settings.demand_qps.
  # With a lower limit it holds fewer queries and connections. The least is 512Mi: see docs/security.md.
  resources:
    requests: {cpu: "1", memory: 1536Mi}
    limits: {memory: 1536Mi}
  # A sample of the queries and their answers, as Parquet files for training: see docs/prediction-log.md. It is off, since it holds
  # shoppers' data. To turn it on, give it a volume that every dispatcher can mount, such as {persistentVolumeClaim: {claimName: predictions}}.
  predictionLog:
    volume: {}
    share: 0.01
    gb: 10  # the oldest files are deleted beyond this much on one volume

# The Service that callers use.
service:
  type: ClusterIP
  annotations: {}
  trafficDistribution: PreferClose  # keeps a caller in its zone while that has a ready dispatcher

credentials:
  # Under Argo CD or `helm template`, neither tokens nor certificates may be "chart".
  # "chart" makes the Secret NAME-tokens at the first install, and keeps it. With "existing", you make it.
  tokens: chart
  # Under `helm template`, which can't read that Secret: the key in the file that `larkspur bootstrap` prints.
  discoveryKey: ""
  # "chart" makes an authority at the first install, keeps it, and issues a certificate for each controller, registrar and dispatcher.
  # "cert-manager" has issuerRef issue one for each role, in the Secret NAME-ROLE-tls. With "existing", you make those.
  certificates: chart
  issuerRef: {}
  # With "chart": a higher number issues new certificates under the same authority.
  generation: 1
  # More names and IP addresses under which stock TLS clients reach the dispatchers and controllers.
  hosts: []

# Controllers whose disks are all empty found a cluster only before this time, such as 2030-01-31T12:00:00Z. By default it is
# an hour after the chart made the tokens. With existing tokens there is no default.
newClusterUntil: ""

# Whether an update waits while another pod of the same role is down. That takes two ValidatingAdmissionPolicies, which are cluster-wide objects.
guardUpdates: true

monitoring:
  # These three need the Prometheus Operator's resource types, or for the dashboard, Grafana's sidecar.
  podMonitors: false
  rules: false
  dashboard: false
  labels: {}  # for the PodMonitors and the PrometheusRule, so that your Prometheus selects them

clusterDomain: cluster.local
logLevel: info
