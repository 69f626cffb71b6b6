{{- $filled := dict "name" .Release.Name "catalog" "catalog.yaml" "controllers" .Values.controller.replicas "dispatchers" .Values.dispatcher.replicas }}
{{- $catalog := deepCopy .Values.catalog }}{{ $rented := include "larkspur.rented" . | fromJson }}
{{- range $type := $catalog.types }}
  {{- with get $rented $type.name }}{{ $_ := set $type "instance_types" (list (print (include "larkspur.name" $) "-" .)) }}{{ end }}
{{- end }}
{{- /* Helm turns the key 1.10 into "1.1" before the schema sees it. Only a value shows that it had quotes. */}}
{{- range $model := .Values.settings.models }}
  {{- $named := list }}{{ range $model.versions }}{{ $named = append $named .name }}{{ end }}
  {{- range $version, $_ := kindIs "map" $model.version | ternary $model.version dict }}
    {{- if and (regexMatch "^([0-9.]+(e[-+][0-9]+)?|true|false)$" $version) (lt (len (splitList "." $version)) 3) (not (has $version $named)) }}
      {{- fail (printf "settings.models: Helm may have read %s's version %s as a number, as it reads 1.10 as 1.1. Put it in quotes, and name it as a string too: versions: [{name: %q}]" $model.name $version $version) }}
    {{- end }}
  {{- end }}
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
