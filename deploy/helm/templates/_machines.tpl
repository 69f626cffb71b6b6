{{/*
The component of each catalog type that is rented, as JSON, by the type's name. That is every type, or beside workers of your own,
those under machines.types.
*/}}
{{- define "larkspur.rented" -}}
{{- $rented := dict }}
{{- range .Values.catalog.types }}
  {{- if or (not $.Values.workers) (hasKey $.Values.machines.types .name) }}
    {{- $component := print "machine-" (regexReplaceAll "[^a-z0-9]+" (lower .name) "-" | trunc 50 | trimAll "-") }}
    {{- if has $component (values $rented) }}{{ fail (printf "two of the catalog's types would both have the PodTemplate %s: rename one" $component) }}{{ end }}
    {{- $_ := set $rented .name $component }}
  {{- end }}
{{- end }}
{{- range $type, $_ := .Values.machines.types }}
  {{- if not (hasKey $rented $type) }}{{ fail (printf "machines.types.%s: the catalog has no such type" $type) }}{{ end }}
{{- end }}
{{- toJson $rented }}
{{- end }}

{{/* Whether the controllers rent Pods. Once they have, they keep the right to, since they must still release them. */}}
{{- define "larkspur.rents" -}}
{{- $owner := lookup "v1" "ConfigMap" .Release.Namespace (include "larkspur.name" .) }}
{{- if or (include "larkspur.rented" . | fromJson) $owner }}yes{{ end }}
{{- end }}

{{/* Whether simulated machines were asked for: by the value simulate, or by the chart's own example catalog, unchanged. */}}
{{- define "larkspur.simulates" -}}
{{- $example := fromYaml "{name: example, types: [{name: small, usd_per_hour: 0.057, preemptible: true, boot: 3s, curve: [[10, 2.96], [100, 9.48], [1000, 83.58]]}]}" }}
{{- if or .Values.simulate (eq (toJson .Values.catalog) (toJson $example)) }}yes{{ end }}
{{- end }}
