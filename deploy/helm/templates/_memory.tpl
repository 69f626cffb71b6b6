{{/* A quantity such as 500m, as a number. */}}
{{- define "larkspur.number" -}}
{{- $units := dict "" 1 "m" 1e-3 "k" 1e3 "M" 1e6 "G" 1e9 "T" 1e12 "Ki" 1024 "Mi" 1048576 "Gi" 1073741824 "Ti" 1099511627776 }}
{{- $unit := regexFind "[A-Za-z]+$" (toString .) }}
{{- mulf (trimSuffix $unit (toString .)) (get $units $unit) }}
{{- end }}

{{/* A quantity such as 6Gi, in bytes. */}}
{{- define "larkspur.bytes" -}}
{{- include "larkspur.number" . | float64 | int64 }}
{{- end }}

{{/* Refuses a memory limit that the role would refuse at its start. It takes the role and its values. */}}
{{- define "larkspur.checkMemory" -}}
{{- $least := get (dict "dispatcher" 512 "worker" 128 "registrar" 128) .role | default 0 }}
{{- $limit := dig "limits" "memory" "" (.values.resources | default dict) | toString }}
{{- if and $limit (lt (include "larkspur.bytes" $limit | int64) (mul $least 1048576)) }}
  {{- fail (printf "a %s's memory limit of %s is under %dMi, which it needs to start" .role $limit $least) }}
{{- end }}
{{- end }}
