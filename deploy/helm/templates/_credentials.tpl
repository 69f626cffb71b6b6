{{/* How many of a role's pods have a certificate of their own, or nothing if they share the role's. It takes (list $ ROLE). */}}
{{- define "larkspur.namedNodes" -}}
{{- $values := (first .).Values }}
{{- if eq $values.credentials.certificates "chart" }}
  {{- $dispatchers := max $values.dispatcher.replicas $values.dispatcher.maxReplicas }}
  {{- get (dict "controller" (int $values.controller.replicas) "registrar" 3 "dispatcher" $dispatchers) (last .) }}
{{- end }}
{{- end }}

{{/*
The init containers that fill the volume "credentials" of such a pod. Only they see the other pods' keys. The first does so before
the node starts, and the second at each rotation, which a mount by subPath would miss. It takes $.
*/}}
{{- define "larkspur.pickers" -}}
{{- range $follows := list false true }}
- name: {{ ternary "follow-certs" "pick-certs" $follows }}
  {{- include "larkspur.everyContainer" $ | nindent 2 }}
  {{- if $follows }}
  restartPolicy: Always
  {{- end }}
  args: [pick-certs, --from=/etc/larkspur/issued, --name=$(POD_NAME), --to=/etc/larkspur/credentials, --follow={{ $follows }}]
  env:
    - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
  resources: {requests: {cpu: 5m, memory: 32Mi}, limits: {memory: 128Mi}}
  volumeMounts:
    - {name: issued, mountPath: /etc/larkspur/issued, readOnly: true}
    - {name: credentials, mountPath: /etc/larkspur/credentials}
{{- end }}
{{- end }}
