{{- if ne (toString (dig "replicas" 3 .Values.registrar)) "3" }}
  {{- fail "the chart always runs 3 registrars, and more would carry no more load, since each holds every ID: leave registrar.replicas out" }}
{{- end }}
{{- $ports := dict "nodes" 7200 }}
{{ include "larkspur.statefulSet" (list $ "registrar" 3) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "registrar" "values" .Values.registrar "args" (list "--listen=:7200" "--zone=$(POD_ZONE)") "ports" $ports "grace" 120) | nindent 2 }}
{{- include "larkspur.podServices" (list $ "registrar" 3 7200) }}
---
{{ include "larkspur.disruptionBudget" (list $ "registrar") }}
