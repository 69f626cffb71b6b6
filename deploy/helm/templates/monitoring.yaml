{{- $name := include "larkspur.name" . }}
{{- if .Values.monitoring.podMonitors }}
# The cluster's metrics. The alerts take this job's targets for the controllers, so the other roles have a job of their own.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "larkspur.metadata" (list $ "cluster") | nindent 2 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels:
      {{- include "larkspur.selector" (list $ "controller") | nindent 6 }}
  podMetricsEndpoints:
    - port: admin
      scheme: https
      interval: 15s
      authorization: {credentials: {name: {{ $name }}-{{ eq .Values.credentials.tokens "chart" | ternary "client" "tokens" }}, key: client.token}}
      tlsConfig:
        serverName: {{ $name }}-admin
        ca: {secret: {name: {{ $name }}-{{ eq .Values.credentials.certificates "chart" | ternary "client" "operator-tls" }}, key: ca.crt}}
---
# The dates of the other roles' certificates.
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  {{- include "larkspur.metadata" (list $ "certificates") | nindent 2 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  selector:
    matchLabels:
      app.kubernetes.io/name: larkspur
      app.kubernetes.io/instance: {{ .Release.Name | quote }}
    matchExpressions:
      - {key: app.kubernetes.io/component, operator: NotIn, values: [controller]}
  podMetricsEndpoints:
    - {port: health, interval: 60s}
{{- end }}

{{- if .Values.monitoring.rules }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  {{- include "larkspur.metadata" (list $ "alerts") | nindent 2 }}
    {{- with .Values.monitoring.labels }}{{ toYaml . | nindent 4 }}{{ end }}
spec:
  {{- .Files.Get "files/alerts.yml" | nindent 2 }}
{{- end }}

{{- if .Values.monitoring.dashboard }}
---
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "larkspur.metadata" (list $ "dashboard") | nindent 2 }}
    grafana_dashboard: "1"
data:
  larkspur.json: {{ .Files.Get "files/dashboard.json" | toJson }}
{{- end }}
