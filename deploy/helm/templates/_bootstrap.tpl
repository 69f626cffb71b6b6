{{- /* Each file is what `larkspur bootstrap` prints. The Service deals the callers' xDS streams to the dispatchers. It takes (list $ KEY). */}}
{{- define "larkspur.bootstrap" }}
{{- $node := dict "id" "larkspur-caller" }}
{{- with last . }}{{ $_ := set $node "metadata" (dict "larkspur_discovery_key" .) }}{{ end }}
{{- with first . }}
{{- $server := dict
  "server_uri" (printf "%s.%s.svc.%s:8001" (include "larkspur.name" .) .Release.Namespace .Values.clusterDomain)
  "channel_creds" (list (dict "type" "tls" "config" (dict "ca_certificate_file" "/etc/larkspur/ca.crt")))
  "server_features" (list "xds_v3") }}
{{- $localities := dict "bootstrap.json" (dict) }}
{{- range .Values.catalog.types }}
  {{- range .zones }}{{ $_ := set $localities (printf "bootstrap-%v.json" .) (dict "zone" (toString .)) }}{{ end }}
{{- end }}
# The xDS bootstrap files of stock gRPC callers: one for each of the catalog's zones, and one for callers that have none.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "larkspur.metadata" (list . "bootstrap") | nindent 2 }}
data:
  {{- range $file, $locality := $localities }}
  {{ $file }}: |
    {{- dict "xds_servers" (list $server) "node" (set (deepCopy $node) "locality" $locality) | toPrettyJson | nindent 4 }}
  {{- end }}
{{- end }}
{{- end }}
