{{/* What the spec of each of the chart's pods has. It takes a dict with root and values, as larkspur.pod does. */}}
{{- define "larkspur.everyPod" -}}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- with .root.Values.imagePullSecrets }}
imagePullSecrets: {{ toJson . }}
{{- end }}
{{- range $key, $value := pick .values "nodeSelector" "tolerations" "affinity" "priorityClassName" }}
{{ $key }}: {{ toJson $value }}
{{- end }}
{{- end }}

{{/* What each container that runs larkspur has. It takes $. */}}
{{- define "larkspur.everyContainer" -}}
image: {{ required "set image to the one that tools/release built, as REGISTRY/larkspur:VERSION" .Values.image | quote }}
imagePullPolicy: {{ .Values.imagePullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/*
The pod template of every role. It takes a dict:
  root       $
  role       the command to run
  component  the name's suffix, if it isn't the role
  values     the role's values
  args       its flags
  ports      a dict of the ports that it listens on, by name
  grace      the seconds that a graceful stop may take
  settings   whether it mounts the settings and the catalog
  catalog    whether a new catalog must restart it
  rents      whether it calls the API server
  disk       whether it mounts the claim "data"
*/}}
{{- define "larkspur.pod" -}}
{{- include "larkspur.checkMemory" . }}
{{- $root := .root }}{{ $name := include "larkspur.name" .root }}
{{- $named := include "larkspur.namedNodes" (list .root .role) }}
{{- $selector := include "larkspur.selector" (list .root (.component | default .role)) -}}
metadata:
  labels:
    {{- $selector | nindent 4 }}
  annotations:
    kubectl.kubernetes.io/default-container: larkspur
    {{- if .catalog }}
    checksum/catalog: {{ toJson $root.Values.catalog | sha256sum }}
    {{- end }}
    {{- with .values.podAnnotations }}
    {{- toYaml . | nindent 4 }}
    {{- end }}
spec:
  serviceAccountName: {{ $name }}-{{ if .rents }}controller{{ else }}node{{ end }}
  automountServiceAccountToken: {{ not (empty .rents) }}
  terminationGracePeriodSeconds: {{ add .grace 5 }}
  {{- include "larkspur.everyPod" . | nindent 2 }}
  # A cluster with one zone or one node still runs every pod.
  topologySpreadConstraints:
    {{- range list "topology.kubernetes.io/zone" "kubernetes.io/hostname" }}
    - topologyKey: {{ . }}
      maxSkew: 1
      whenUnsatisfiable: ScheduleAnyway
      labelSelector:
        matchLabels:
          {{- $selector | nindent 10 }}
    {{- end }}
  {{- if $named }}
  initContainers:
    {{- include "larkspur.pickers" $root | trim | nindent 4 }}
  {{- end }}
  {{- with .values.server }}
  # As a sidecar, the server is stopped only once the worker has answered its last batches.
  initContainers:
    {{- $limited := dict "allowPrivilegeEscalation" false "capabilities" (dict "drop" (list "ALL")) }}
    - {{ mergeOverwrite (dict "securityContext" $limited) (deepCopy .) (dict "name" "server" "restartPolicy" "Always") | toJson }}
  {{- end }}
  containers:
    - name: larkspur
      {{- include "larkspur.everyContainer" $root | nindent 6 }}
      args:
        - {{ .role }}
        - --name=$(POD_NAME)
        - --health=:7900
        - --stop-timeout={{ .grace }}s
        {{- range concat .args (.values.args | default list) }}
        - {{ quote . }}
        {{- end }}
      env:
        - {name: LARKSPUR_CREDENTIALS, value: /etc/larkspur/credentials}
        - {name: LARKSPUR_LOG_LEVEL, value: {{ $root.Values.logLevel }}}
        - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
        - {name: NODE_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: POD_INDEX, valueFrom: {fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}}}
        - {name: POD_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}}
        {{- range .values.env }}
        - {{ toJson . }}
        {{- end }}
      ports:
        - {name: health, containerPort: 7900}
        {{- range $port, $number := .ports }}
        - {name: {{ $port }}, containerPort: {{ $number }}}
        {{- end }}
      # A controller plans its first pool before it listens.
      startupProbe: {httpGet: {port: health, path: /v2/health/live}, periodSeconds: 1, failureThreshold: 600}
      livenessProbe: {httpGet: {port: health, path: /v2/health/live}, periodSeconds: 10, timeoutSeconds: 5, failureThreshold: 6}
      readinessProbe: {httpGet: {port: health, path: /v2/health/ready}, periodSeconds: 1, failureThreshold: 2}
      resources: {{ .values.resources | default (dict "requests" (dict "cpu" "100m" "memory" "128Mi")) | toJson }}
      volumeMounts:
        - {name: credentials, mountPath: /etc/larkspur/credentials, readOnly: true}
        {{- if .settings }}
        - {name: settings, mountPath: /etc/larkspur/settings, readOnly: true}
        {{- end }}
        {{- if .disk }}
        - {name: data, mountPath: /var/lib/larkspur}
        {{- end }}
        {{- range .values.volumeMounts }}
        - {{ toJson . }}
        {{- end }}
  volumes:
    {{- if $named }}
    - {name: credentials, emptyDir: {medium: Memory, sizeLimit: 1Mi}}
    {{- end }}
    # A pod gets no other role's key, and of the tokens only their hashes.
    - name: {{ if $named }}issued{{ else }}credentials{{ end }}
      projected:
        defaultMode: 288 # 0440
        sources:
          - secret: {name: {{ $name }}-{{ .role }}-{{ if $named }}nodes{{ else }}tls{{ end }}}
          - secret:
              name: {{ $name }}-tokens
              items:
                - {key: client.token.sha256, path: client.token.sha256}
                - {key: operator.token.sha256, path: operator.token.sha256}
    {{- if .settings }}
    - {name: settings, configMap: {name: {{ $name }}-settings}}
    {{- end }}
    {{- range .values.volumes }}
    - {{ toJson . }}
    {{- end }}
{{- end }}

{{/* The selector and template of a StatefulSet or a Deployment. It takes what larkspur.pod does. */}}
{{- define "larkspur.pods" -}}
selector:
  matchLabels:
    {{- include "larkspur.selector" (list .root (.component | default .role)) | nindent 4 }}
template:
  {{- include "larkspur.pod" . | nindent 2 }}
{{- end }}

{{/*
A Service for each pod of a StatefulSet, which gives the pod an address that outlasts it. It takes (list $ ROLE COUNT PORT).
A pod's own name won't do: resolvers keep its old address for 30 s, and the next registrar would be stopped within that time.
*/}}
{{- define "larkspur.podServices" -}}
{{- $root := index . 0 }}{{ $role := index . 1 }}{{ $port := index . 3 }}
{{- range $i := until (int (index . 2)) }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "larkspur.metadata" (list $root (print $role "-" $i)) | nindent 2 }}
spec:
  # No role turns ready until its peers have reached it.
  publishNotReadyAddresses: true
  selector:
    statefulset.kubernetes.io/pod-name: {{ include "larkspur.name" $root }}-{{ $role }}-{{ $i }}
  ports:
    - {name: nodes, port: {{ $port }}}
{{- end }}
{{- end }}

{{/* The start of a role's StatefulSet. It takes (list $ ROLE REPLICAS). With 0 replicas, it leaves their number to an autoscaler. */}}
{{- define "larkspur.statefulSet" -}}
{{- $who := slice . 0 2 -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "larkspur.metadata" $who | nindent 2 }}
  annotations: {larkspur/guarded: {{ quote (first .).Values.guardUpdates }}}
spec:
  {{- with index . 2 }}
  replicas: {{ . }}
  {{- end }}
  serviceName: {{ include "larkspur.name" (first .) }}-{{ index . 1 }}
  # The pods start together, since the first can't turn ready alone. updates.yaml has an update take them one at a time.
  podManagementPolicy: Parallel
{{- end }}

{{/* A claim for each pod's disk. It outlasts the release. It takes (list $ ROLE). */}}
{{- define "larkspur.claims" -}}
{{- $root := first . }}{{ $role := last . }}{{ $wanted := (get $root.Values $role).storage }}
{{- range lookup "apps/v1" "StatefulSet" $root.Release.Namespace (print (include "larkspur.name" $root) "-" $role) | dig "spec" "volumeClaimTemplates" list }}
  {{- $size := .spec.resources.requests.storage }}{{ $class := get .spec "storageClassName" }}
  {{- if or (ne (include "larkspur.bytes" $size) (include "larkspur.bytes" $wanted.size)) (ne $class ($wanted.className | default "")) }}
    {{- fail (printf "Kubernetes lets no StatefulSet change its claims: set %s.storage back to the size %s and the className %q, and enlarge each PersistentVolumeClaim itself" $role $size $class) }}
  {{- end }}
{{- end -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      resources: {requests: {storage: {{ $wanted.size | quote }}}}
      {{- with $wanted.className }}
      storageClassName: {{ quote . }}
      {{- end }}
{{- end }}

{{/* Lets a drain take one of a component's pods at a time. It takes (list $ COMPONENT). */}}
{{- define "larkspur.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "larkspur.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  # Or a model that can't load, or a cluster without machines, would block every drain.
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels:
      {{- include "larkspur.selector" . | nindent 6 }}
{{- end }}
