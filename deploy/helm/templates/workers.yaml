{{- range $pool, $values := .Values.workers }}
{{- $component := print "worker-" $pool }}
{{- $args := list
  (print "--dispatchers=" (include "larkspur.domain" (list $ "join")) ":7100")
  "--catalog=/etc/larkspur/settings/catalog.yaml" (print "--model=" $values.model) }}
{{- with $values.type }}{{ $args = append $args (print "--type=" .) }}{{ end }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "larkspur.metadata" (list $ $component) | nindent 2 }}
spec:
  {{- if hasKey $values "replicas" }}
  replicas: {{ $values.replicas }}
  {{- end }}
  # An update never lowers the capacity.
  strategy: {rollingUpdate: {maxSurge: 25%, maxUnavailable: 0}}
  {{- include "larkspur.pods" (dict "root" $ "role" "worker" "component" $component "values" $values "args" $args "grace" 180 "settings" true "catalog" true) | nindent 2 }}
---
{{ include "larkspur.disruptionBudget" (list $ $component) }}
{{- end }}
