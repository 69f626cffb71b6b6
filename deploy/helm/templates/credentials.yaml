{{- $name := include "larkspur.name" . }}
{{- $roles := include "larkspur.roles" . | splitList " " }}
{{- /* What is made at random can be shared only within one template, so the tokens and the callers' Secret are here too. */}}
{{- $forCallers := dict }}
{{- /* Even an empty list has fields, so only a rendering that can't see the cluster gets nothing. */}}
{{- if and (has "chart" (list .Values.credentials.tokens .Values.credentials.certificates)) (not (lookup "v1" "Secret" .Release.Namespace "")) }}
  {{- fail "this rendering can't read the cluster's Secrets, so each one would make new credentials, and lock every caller out. With Argo CD or `helm template`, set credentials.tokens to existing, and credentials.certificates to existing or cert-manager. To preview an install or upgrade, use --dry-run=server" }}
{{- end }}
{{- $tokens := (lookup "v1" "Secret" .Release.Namespace (print $name "-tokens")).data }}

{{- if eq .Values.credentials.certificates "chart" }}
{{- /* The authority is made once, and outlasts the release. No pod mounts it. */}}
{{- $kept := (lookup "v1" "Secret" .Release.Namespace (print $name "-authority")).data }}
{{- $authority := "" }}
{{- if $kept }}
  {{- $authority = buildCustomCert (get $kept "tls.crt") (get $kept "tls.key") }}
{{- else if lookup "v1" "Secret" .Release.Namespace (print $name "-operator-tls") }}
  {{- fail (printf "the Secret %s-authority is gone, and no caller would trust a new one: restore it, or delete the Secrets %s-*-tls too" $name $name) }}
{{- else }}
  {{- $authority = genCAWithKey "larkspur authority" 7300 (genPrivateKey "ecdsa") }}
{{- end }}
{{- $_ := set $forCallers "ca.crt" (b64enc $authority.Cert) }}
apiVersion: v1
kind: Secret
type: kubernetes.io/tls
metadata:
  {{- include "larkspur.metadata" (list $ "authority") | nindent 2 }}
  annotations: {helm.sh/resource-policy: keep}
data:
  tls.crt: {{ b64enc $authority.Cert }}
  tls.key: {{ b64enc $authority.Key }}

{{- range $role := $roles }}
{{- /* A certificate is kept for as long as all that it was issued from stays the same. */}}
{{- $hosts := include "larkspur.hosts" (list $ $role) | fromJson }}
{{- $issuedFrom := list $authority.Cert $hosts $.Values.credentials.generation | toJson | sha256sum }}
{{- /* This has the DNS names of each pair in the Secret, by its files' name. Helm can set no URI, so a DNS name says whose it is. */}}
{{- $pairs := dict "tls" $hosts.names }}{{ $suffix := print $role "-tls" }}
{{- $named := include "larkspur.namedNodes" (list $ $role) }}
{{- if $named }}
  {{- $pairs = dict }}{{ $suffix = print $role "-nodes" }}
  {{- range $i := until (int $named) }}
    {{- $pod := printf "%s-%s-%d" $name $role $i }}
    {{- $_ := set $pairs $pod (append $hosts.names (print $pod ".node.larkspur.invalid")) }}
  {{- end }}
{{- end }}
{{- $old := lookup "v1" "Secret" $.Release.Namespace (print $name "-" $suffix) }}
{{- $stillGood := eq (dig "metadata" "annotations" "larkspur/issued-from" "" $old) $issuedFrom | ternary $old.data dict }}
{{- $data := dict "ca.crt" (b64enc $authority.Cert) }}
{{- range $file, $names := $pairs }}
  {{- $cert := print $file ".crt" }}{{ $key := print $file ".key" }}
  {{- $pair := pick $stillGood $cert $key }}
  {{- if ne (len $pair) 2 }}
    {{- $new := genSignedCertWithKey (print "larkspur " $role) $hosts.ips $names 730 $authority (genPrivateKey "ecdsa") }}
    {{- $pair = dict $cert (b64enc $new.Cert) $key (b64enc $new.Key) }}
  {{- end }}
  {{- $data = merge $data $pair }}
{{- end }}
---
apiVersion: v1
kind: Secret
type: {{ if $named }}Opaque{{ else }}kubernetes.io/tls{{ end }}
metadata:
  {{- include "larkspur.metadata" (list $ $suffix) | nindent 2 }}
  annotations: {larkspur/issued-from: {{ quote $issuedFrom }}}
data: {{ toJson $data }}
{{- end }}

{{- else if eq .Values.credentials.certificates "cert-manager" }}
{{- range $role := $roles }}
{{- $hosts := include "larkspur.hosts" (list $ $role) | fromJson }}
---
apiVersion: cert-manager.io/v1
kind: Certificate
metadata:
  {{- include "larkspur.metadata" (list $ $role) | nindent 2 }}
spec:
  secretName: {{ $name }}-{{ $role }}-tls
  issuerRef: {{ required "cert-manager needs credentials.issuerRef" ($.Values.credentials.issuerRef | default nil) | toJson }}
  commonName: larkspur {{ $role }}
  subject: {organizationalUnits: [{{ $role }}]}
  usages: [digital signature, server auth, client auth]
  privateKey: {algorithm: ECDSA, size: 256, rotationPolicy: Always}
  {{- if $hosts.names }}
  dnsNames: {{ toJson $hosts.names }}
  ipAddresses: {{ toJson $hosts.ips }}
  {{- end }}
{{- end }}
{{- end }}

{{- /*
The tokens are made once, and outlast the release, as the controllers' disks do. The permission to found a cluster is made
with them and ends an hour later. So no upgrade, reinstall or loss of disks can found a second cluster under these tokens.
*/}}
{{- if eq .Values.credentials.tokens "chart" }}
{{- $secret := print $name "-tokens" }}
{{- if not $tokens }}
  {{- if .Release.IsUpgrade }}
    {{- fail (printf "the Secret %s is gone, and new tokens would lock every caller out: restore it" $secret) }}
  {{- end }}
  {{- $until := dateInZone "2006-01-02T15:04:05Z" (dateModify "1h" now) "UTC" }}
  {{- $tokens = dict "new-cluster-until" (b64enc $until) }}
  {{- range list "client.token" "operator.token" }}
    {{- $token := randAlphaNum 32 }}
    {{- $_ := set $tokens . (b64enc $token) }}
    {{- $_ := set $tokens (print . ".sha256") (sha256sum $token | b64enc) }}
  {{- end }}
{{- end }}
{{- $_ := set $forCallers "client.token" (get $tokens "client.token") }}
---
apiVersion: v1
kind: Secret
metadata:
  {{- include "larkspur.metadata" (list $ "tokens") | nindent 2 }}
  annotations: {helm.sh/resource-policy: keep}
data: {{ toJson $tokens }}
{{- end }}

{{- with $forCallers }}
---
# All that a caller needs of what the chart has made, and nothing of the operator's.
apiVersion: v1
kind: Secret
metadata:
  {{- include "larkspur.metadata" (list $ "client") | nindent 2 }}
data: {{ toJson . }}
{{- end }}

{{- $key := .Values.credentials.discoveryKey }}
{{- with get ($tokens | default dict) "client.token.sha256" }}{{ $key = print "discovery:" (b64dec . | trim) | sha256sum }}{{ end }}
---
{{- include "larkspur.bootstrap" (list $ $key) }}
