{{- /*
The tokens are made once, and outlast the release, as the controllers' disks do. The permission to found a cluster is made
with them and ends an hour later. So no upgrade, reinstall or loss of disks can found a second cluster under these tokens.
*/}}
{{- if eq .Values.credentials.tokens "chart" }}
{{- $secret := print (include "larkspur.name" .) "-tokens" }}
{{- $data := (lookup "v1" "Secret" .Release.Namespace $secret).data }}
{{- if not $data }}
  {{- if .Release.IsUpgrade }}
    {{- fail (printf "the Secret %s can't be read, and new tokens would lock every caller out: restore it, or use --dry-run=server" $secret) }}
  {{- end }}
  {{- $data = dict "new-cluster-until" (dateInZone "2006-01-02T15:04:05Z" (dateModify "1h" now) "UTC" | b64enc) }}
  {{- range list "client.token" "operator.token" }}
    {{- $token := randAlphaNum 32 }}
    {{- $_ := set $data . (b64enc $token) }}
    {{- $_ := set $data (print . ".sha256") (sha256sum $token | b64enc) }}
  {{- end }}
{{- end }}
apiVersion: v1
kind: Secret
metadata:
  {{- include "larkspur.metadata" (list $ "tokens") | nindent 2 }}
  annotations: {helm.sh/resource-policy: keep}
data: {{ toJson $data }}
{{- end }}
