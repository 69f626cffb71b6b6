{{- $filled := dict "name" .Release.Name "catalog" "catalog.yaml" "controllers" .Values.controller.replicas "dispatchers" .Values.dispatcher.replicas }}
{{- $catalog := deepCopy .Values.catalog }}{{ $rented := include "larkspur.rented" . | fromJson }}
{{- range $type := $catalog.types }}
  {{- with get $rented $type.name }}{{ $_ := set $type "instance_types" (list (print (include "larkspur.name" $) "-" .)) }}{{ end }}
{{- end }}
# The files hold JSON, which is YAML too. Helm's own YAML would write a million as 1e+06.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "larkspur.metadata" (list $ "settings") | nindent 2 }}
data:
  settings.yaml: |
    {{- mergeOverwrite (deepCopy .Values.settings) $filled | toPrettyJson | nindent 4 }}
  catalog.yaml: |
    {{- toPrettyJson $catalog | nindent 4 }}
