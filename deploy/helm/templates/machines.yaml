{{- $first := print (.Values.catalog.model | default "ranker") "/" (.Values.catalog.version | default "1") }}
{{- $founded := lookup "v1" "ConfigMap" .Release.Namespace (include "larkspur.name" .) | dig "data" "first-model" $first }}
{{- if ne $first $founded }}
  {{- fail (printf "catalog.model and catalog.version must stay %s, which the cluster started with: roll %s out by settings.models, or by `larkspur rollout`" $founded $first) }}
{{- end }}

{{- if include "larkspur.rents" . }}
# It owns the rented Pods and their receipts, so Kubernetes deletes them with it.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "larkspur.name" . }}
  namespace: {{ .Release.Namespace | quote }}
  labels:
    {{- include "larkspur.selector" (list $ "machines") | nindent 4 }}
data: {first-model: {{ quote $first }}}
{{- end }}

{{- $rented := include "larkspur.rented" . | fromJson }}
{{- range $type := .Values.catalog.types }}
{{- with $component := get $rented $type.name }}
{{- $values := get $.Values.machines.types $type.name | default dict }}
{{- $args := list "--pod" (print "--dispatchers=" (include "larkspur.domain" (list $ "join")) ":7100") "--catalog=/etc/larkspur/settings/catalog.yaml" }}
{{- if not (or $type.model_url $type.start) }}
  {{- $needsURL := printf "the catalog's type %s needs a model_url, such as http://127.0.0.1:8000/v2/models/{model}" $type.name }}
  {{- if or $values.server $.Values.catalog.real }}
    {{- fail $needsURL }}
  {{- else if not (include "larkspur.simulates" $) }}
    {{- fail (print $needsURL ". For simulated machines, which make their scores up, set simulate to true") }}
  {{- end }}
  {{- $args = append $args "--simulate" }}
{{- end }}
---
apiVersion: v1
kind: PodTemplate
metadata:
  {{- include "larkspur.metadata" (list $ $component) | nindent 2 }}
  annotations:
    larkspur/usd-per-hour: {{ toJson $type.usd_per_hour | quote }}
    larkspur/first-model: {{ quote $first }}
template:
  {{- $grace := sub ($values.terminationGracePeriodSeconds | default 120) 5 }}
  {{- include "larkspur.pod" (dict "root" $ "role" "worker" "component" $component "values" $values "args" $args "grace" $grace "settings" true) | nindent 2 }}
{{- end }}
{{- end }}
