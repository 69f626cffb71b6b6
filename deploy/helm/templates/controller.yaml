{{- $name := include "larkspur.name" . }}
{{- $replicas := int .Values.controller.replicas }}
{{- $running := lookup "apps/v1" "StatefulSet" .Release.Namespace (print $name "-controller") }}
{{- $founded := dig "spec" "template" "metadata" "annotations" "larkspur/controllers" (toString $replicas) $running }}
{{- if ne $founded (toString $replicas) }}
  {{- fail (printf "the cluster has %s controllers, and an upgrade can't change that, since it would start or stop them behind the back of their majority: set controller.replicas back" $founded) }}
{{- end }}
{{- /* That of the release that this chart goes with. A chart that noted none had 5. */}}
{{- $protocol := "8" }}
{{- if $running }}
  {{- $speaks := dig "spec" "template" "metadata" "annotations" "larkspur/protocol" "5" $running }}
  {{- if ne $speaks $protocol }}
    {{- fail (printf "the cluster speaks node protocol %s and this release %s, so its pods can't be replaced one at a time: follow the changelog's steps" $speaks $protocol) }}
  {{- end }}
{{- end }}

{{- $args := list
  (print "--controllers=" (include "larkspur.addresses" (list $ "controller" $replicas 7000)))
  (print "--registrars=" (include "larkspur.addresses" (list $ "registrar" 3 7200)))
  "--index=$(POD_INDEX)" "--listen=:7000" "--admin=:7001" "--zone=$(POD_ZONE)"
  "--dir=/var/lib/larkspur/controller" "--settings=/etc/larkspur/settings/settings.yaml" }}
{{- $rents := include "larkspur.rents" . }}
{{- if $rents }}
  {{- $args = concat $args (list (print "--pods-owner=" $name) (print "--pods-namespace=" .Release.Namespace) (print "--pods-hold=" .Values.machines.hold)) }}
  {{- if .Values.machines.watchNodes }}
    {{- range $key, $notice := .Values.machines.taints }}{{ $args = append $args (printf "--pods-taints=%s=%s" $key $notice) }}{{ end }}
  {{- end }}
{{- end }}

{{- $values := deepCopy .Values.controller }}
{{- $_ := set $values "podAnnotations" (merge (dict "larkspur/controllers" (toString $replicas) "larkspur/protocol" $protocol) ($values.podAnnotations | default dict)) }}
{{- if .Values.newClusterUntil }}
  {{- $args = append $args (print "--new-cluster-until=" .Values.newClusterUntil) }}
{{- else if eq .Values.credentials.tokens "chart" }}
  {{- $args = append $args "--new-cluster-until=$(NEW_CLUSTER_UNTIL)" }}
  {{- $from := dict "secretKeyRef" (dict "name" (print $name "-tokens") "key" "new-cluster-until") }}
  {{- $_ := set $values "env" (append ($values.env | default list) (dict "name" "NEW_CLUSTER_UNTIL" "valueFrom" $from)) }}
{{- end }}

{{- $ports := dict "nodes" 7000 "admin" 7001 }}
{{ include "larkspur.statefulSet" (list $ "controller" $replicas) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "controller" "values" $values "args" $args "ports" $ports "grace" 30 "settings" true "disk" true "rents" $rents) | nindent 2 }}
  {{- include "larkspur.claims" (list $ "controller") | nindent 2 }}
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
