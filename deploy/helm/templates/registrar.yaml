{{- if ne (toString (dig "replicas" 3 .Values.registrar)) "3" }}
  {{- fail "the chart always runs 3 registrars, and more would carry no more load, since each holds every ID: leave registrar.replicas out" }}
{{- end }}
{{- /* As `larkspur plan` has it: 64 MiB, and 38 KB for each ID a second. A demand that isn't a number counts as 0. */}}
{{- $needed := mulf (float64 .Values.settings.demand_qps) 38401 | addf 67108864 }}
{{- with dig "limits" "memory" "" (.Values.registrar.resources | default dict) }}
  {{- if lt (include "larkspur.bytes" . | float64) $needed }}
    {{- fail (printf "a registrar's memory limit of %v is under %dMi, which settings.demand_qps needs" . (max 128 (divf $needed 1048576 | ceil))) }}
  {{- end }}
{{- end }}
{{- /* A registrar stops once no other is copying it, which takes minutes under a heavy load. */}}
{{- $ports := dict "nodes" 7200 }}
{{ include "larkspur.statefulSet" (list $ "registrar" 3) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "registrar" "values" .Values.registrar "args" (list "--listen=:7200" "--zone=$(POD_ZONE)" "--dir=/var/lib/larkspur/registrar") "ports" $ports "grace" 1800 "disk" true) | nindent 2 }}
  {{- include "larkspur.claims" (list $ "registrar") | nindent 2 }}
{{- include "larkspur.podServices" (list $ "registrar" 3 7200) }}
---
{{ include "larkspur.disruptionBudget" (list $ "registrar") }}
