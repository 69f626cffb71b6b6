{{/* The prefix of every resource's name. Its length leaves room for what a StatefulSet adds to it. */}}
{{- define "larkspur.name" -}}
{{- $name := contains "larkspur" .Release.Name | ternary .Release.Name (printf "%s-larkspur" .Release.Name) -}}
{{- if gt (len $name) 40 }}{{ fail (printf "the name %s is over 40 characters: choose a shorter release name" $name) }}{{ end -}}
{{- $name -}}
{{- end }}

{{/* The labels that select one component's pods. It takes (list $ COMPONENT). */}}
{{- define "larkspur.selector" -}}
app.kubernetes.io/name: larkspur
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . | quote }}
{{- end }}

{{/* The metadata of the resource NAME-SUFFIX. It takes (list $ SUFFIX). */}}
{{- define "larkspur.metadata" -}}
name: {{ include "larkspur.name" (first .) }}-{{ last . }}
namespace: {{ (first .).Release.Namespace | quote }}
labels:
  {{- include "larkspur.selector" . | nindent 2 }}
{{- end }}

{{/* The full name of the Service NAME-SUFFIX. It takes (list $ SUFFIX). */}}
{{- define "larkspur.domain" -}}
{{- $root := first . -}}
{{ include "larkspur.name" $root }}-{{ last . }}.{{ $root.Release.Namespace }}.svc.{{ $root.Values.clusterDomain }}
{{- end }}

{{/* The addresses of larkspur.podServices, in order, with commas between. It takes (list $ ROLE COUNT PORT). */}}
{{- define "larkspur.addresses" -}}
{{- $root := index . 0 }}{{ $role := index . 1 }}{{ $port := index . 3 }}
{{- range $i := until (int (index . 2)) -}}
{{ if $i }},{{ end }}{{ include "larkspur.domain" (list $root (print $role "-" $i)) }}:{{ $port }}
{{- end }}
{{- end }}

{{/* The roles that need a certificate, with spaces between. */}}
{{- define "larkspur.roles" -}}
controller registrar dispatcher worker operator
{{- end }}

{{/*
The names and addresses in a role's certificate, as JSON. It takes (list $ ROLE). A stock client checks only the name, so
the other roles' certificates have none. The loopback names are for kubectl port-forward.
*/}}
{{- define "larkspur.hosts" -}}
{{- $root := first . }}{{ $names := list }}{{ $ips := list }}
{{- $services := dict "dispatcher" (list "" "-dispatcher") "controller" (list "-admin") }}
{{- with get $services (last .) }}
  {{- range $suffix := . }}
    {{- $service := print (include "larkspur.name" $root) $suffix }}
    {{- $inNamespace := print $service "." $root.Release.Namespace }}
    {{- $names = concat $names (list $service $inNamespace (print $inNamespace ".svc") (print $inNamespace ".svc." $root.Values.clusterDomain)) }}
  {{- end }}
  {{- range concat (list "localhost" "127.0.0.1" "::1") $root.Values.credentials.hosts }}
    {{- if regexMatch "^[0-9.]+$|:" . }}{{ $ips = append $ips . }}{{ else }}{{ $names = append $names . }}{{ end }}
  {{- end }}
{{- end }}
{{- dict "names" $names "ips" $ips | toJson }}
{{- end }}

{{/* What names the settings and the catalog that a revision gave to the cluster. It takes (list $ REVISION). */}}
{{- define "larkspur.given" -}}
{{- $values := (first .).Values -}}
{{ last . }}:{{ list $values.settings $values.catalog $values.dispatcher.replicas (include "larkspur.rented" (first .)) | toJson | sha256sum }}
{{- end }}
