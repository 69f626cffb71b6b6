{{- $name := include "larkspur.name" . }}
{{- $replicas := int .Values.controller.replicas }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (print $name "-controller") }}
{{- $founded := dig "spec" "template" "metadata" "annotations" "larkspur/controllers" (toString $replicas) $running }}
{{- if ne $founded (toString $replicas) }}
  {{- fail (printf "the cluster has %s controllers, and only a restore can change that: set controller.replicas back" $founded) }}
{{- end }}

{{- $args := list
  (print "--controllers=" (include "larkspur.addresses" (list $ "controller" $replicas 7000)))
  (print "--registrars=" (include "larkspur.addresses" (list $ "registrar" 3 7200)))
  "--index=$(POD_INDEX)" "--listen=:7000" "--admin=:7001"
  "--dir=/var/lib/larkspur/controller" "--settings=/etc/larkspur/settings/settings.yaml" }}
{{- if not .Values.workers }}
  {{- $args = append $args (print "--cloud=" (include "larkspur.addresses" (list $ "cloud" 1 7400))) }}
{{- end }}

{{- $values := deepCopy .Values.controller }}
{{- $_ := set $values "podAnnotations" (merge (dict "larkspur/controllers" (toString $replicas)) ($values.podAnnotations | default dict)) }}
{{- if .Values.newClusterUntil }}
  {{- $args = append $args (print "--new-cluster-until=" .Values.newClusterUntil) }}
{{- else if eq .Values.credentials.tokens "chart" }}
  {{- $args = append $args "--new-cluster-until=$(NEW_CLUSTER_UNTIL)" }}
  {{- $from := dict "secretKeyRef" (dict "name" (print $name "-tokens") "key" "new-cluster-until") }}
  {{- $_ := set $values "env" (append ($values.env | default list) (dict "name" "NEW_CLUSTER_UNTIL" "valueFrom" $from)) }}
{{- end }}

{{- $ports := dict "nodes" 7000 "admin" 7001 }}
{{ include "larkspur.statefulSet" (list $ "controller" $replicas) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "controller" "values" $values "args" $args "ports" $ports "grace" 30 "settings" true "disk" true) | nindent 2 }}
  {{- include "larkspur.claims" .Values.controller.storage | nindent 2 }}
{{- include "larkspur.podServices" (list $ "controller" $replicas 7000) }}
---
{{ include "larkspur.disruptionBudget" (list $ "controller") }}
---
# The operator API and the dashboard, on the controllers that are ready.
apiVersion: v1
kind: Service
metadata:
  {{- include "larkspur.metadata" (list $ "admin") | nindent 2 }}
spec:
  selector:
    {{- include "larkspur.selector" (list $ "controller") | nindent 4 }}
  ports:
    - {name: admin, port: 7001, appProtocol: https}
