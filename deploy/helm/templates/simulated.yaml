{{- if not .Values.workers }}
{{- $args := list "--listen=:7400" "--dir=/var/lib/larkspur/cloud" "--settings=/etc/larkspur/settings/settings.yaml" }}
{{- $ports := dict "nodes" 7400 }}
{{ include "larkspur.statefulSet" (list $ "cloud" 1) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "cloud" "values" .Values.cloud "args" $args "ports" $ports "grace" 30 "settings" true "catalog" true "disk" true) | nindent 2 }}
  {{- include "larkspur.claims" .Values.cloud.storage | nindent 2 }}
{{- include "larkspur.podServices" (list $ "cloud" 1 7400) }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  {{- include "larkspur.metadata" (list $ "host") | nindent 2 }}
spec:
  replicas: {{ .Values.host.replicas }}
  # An agent that stops waits until its machines have been replaced, so the new ones must all be there first.
  strategy: {rollingUpdate: {maxSurge: 100%, maxUnavailable: 0}}
  {{- $args = list (print "--cloud=" (include "larkspur.addresses" (list $ "cloud" 1 7400))) }}
  {{- include "larkspur.pods" (dict "root" $ "role" "host" "values" .Values.host "args" $args "grace" 180) | nindent 2 }}
---
{{ include "larkspur.disruptionBudget" (list $ "host") }}
{{- end }}
