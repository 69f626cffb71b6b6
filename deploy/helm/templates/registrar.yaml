{{- $ports := dict "nodes" 7200 }}
{{ include "larkspur.statefulSet" (list $ "registrar" 3) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "registrar" "values" .Values.registrar "args" (list "--listen=:7200") "ports" $ports "grace" 120) | nindent 2 }}
{{- include "larkspur.podServices" (list $ "registrar" 3 7200) }}
---
{{ include "larkspur.disruptionBudget" (list $ "registrar") }}
