{{- /* As docs/stock-clients.md has it: a dispatcher's cores, and its queries a second on them. A demand that isn't a number counts as 0. */}}
{{- $grpc := list 6 50000 }}
{{- $planned := get (dict "grpc" $grpc "grpc-stream" $grpc "rest" (list 8 41000) "rest-binary" (list 8 42000)) (toString .Values.settings.protocol) | default (list 1 63000) }}
{{- $count := ternary (max .Values.dispatcher.replicas .Values.dispatcher.maxReplicas) .Values.dispatcher.replicas .Values.dispatcher.autoscaled }}
{{- /* In thousandths of a core, while one dispatcher is away. */}}
{{- $needed := divf (float64 .Values.settings.demand_qps) (max 1 (sub $count 1)) (last $planned) | minf 1 | mulf (first $planned) 1000 | ceil }}
{{- with dig "requests" "cpu" "" (.Values.dispatcher.resources | default dict) }}
  {{- if lt (mulf (include "larkspur.number" .) 1000) $needed }}
    {{- fail (printf "a dispatcher's CPU request of %v is under %.0fm, which settings.demand_qps needs by that protocol: raise it, or dispatcher.replicas" . $needed) }}
  {{- end }}
{{- end }}
{{- /* It advertises its address and not its name, which resolvers may hold on to for half a minute after a restart. */}}
{{- $args := list
  (print "--controllers=" (include "larkspur.addresses" (list $ "controller" .Values.controller.replicas 7000)))
  "--listen=:7100" "--http=:8000" "--grpc=:8001" "--advertise=$(POD_IP)" "--zone=$(POD_ZONE)" }}
{{- $values := deepCopy .Values.dispatcher }}
{{- $log := $values.predictionLog | default dict }}
{{- with $log.volume }}
  {{- $args = concat $args (list "--prediction-log=/var/lib/larkspur/predictions" (print "--prediction-log-share=" ($log.share | default 0.01)) (print "--prediction-log-gb=" ($log.gb | default 10))) }}
  {{- $_ := set $values "volumes" (append ($values.volumes | default list) (merge (dict "name" "prediction-log") .)) }}
  {{- $_ := set $values "volumeMounts" (append ($values.volumeMounts | default list) (dict "name" "prediction-log" "mountPath" "/var/lib/larkspur")) }}
{{- end }}
{{- $ports := dict "nodes" 7100 "rest" 8000 "grpc" 8001 }}
{{ include "larkspur.statefulSet" (list $ "dispatcher" (ternary 0 .Values.dispatcher.replicas .Values.dispatcher.autoscaled)) }}
  # Its machines return to it within this time.
  minReadySeconds: 3
  {{- include "larkspur.pods" (dict "root" $ "role" "dispatcher" "values" $values "args" $args "ports" $ports "grace" 180) | nindent 2 }}
---
{{ include "larkspur.disruptionBudget" (list $ "dispatcher") }}
---
# For workers, the Go client and the proxy: any one dispatcher, which names the rest. None is ready until it has a worker.
apiVersion: v1
kind: Service
metadata:
  {{- include "larkspur.metadata" (list $ "join") | nindent 2 }}
spec:
  publishNotReadyAddresses: true
  selector:
    {{- include "larkspur.selector" (list $ "dispatcher") | nindent 4 }}
  ports:
    - {name: nodes, port: 7100}
---
# For gRPC clients that balance by themselves: a name with the address of each dispatcher that is ready.
apiVersion: v1
kind: Service
metadata:
  {{- include "larkspur.metadata" (list $ "dispatcher") | nindent 2 }}
spec:
  clusterIP: None
  selector:
    {{- include "larkspur.selector" (list $ "dispatcher") | nindent 4 }}
  ports:
    - {name: grpc, port: 8001}
---
# For other callers: any one dispatcher that is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ include "larkspur.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels:
    {{- include "larkspur.selector" (list $ "dispatcher") | nindent 4 }}
  annotations: {{ toJson .Values.service.annotations }}
spec:
  type: {{ .Values.service.type }}
  {{- with .Values.service.trafficDistribution }}
  trafficDistribution: {{ . }}
  {{- end }}
  selector:
    {{- include "larkspur.selector" (list $ "dispatcher") | nindent 4 }}
  ports:
    - {name: rest, port: 8000, appProtocol: https}
    - {name: grpc, port: 8001}
