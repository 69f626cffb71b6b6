{{/* What the specs of both Jobs in apply.yaml have. */}}
{{- define "larkspur.apply" -}}
{{- $name := include "larkspur.name" . -}}
# A refusal is final. Tried again, it might pass after a later command, and undo that.
podFailurePolicy:
  rules: [{action: FailJob, onExitCodes: {operator: In, values: [3]}}]
template:
  metadata:
    labels:
      {{- include "larkspur.selector" (list $ "apply") | nindent 6 }}
  spec:
    restartPolicy: Never
    serviceAccountName: {{ $name }}-node
    automountServiceAccountToken: false
    {{- include "larkspur.everyPod" (dict "root" $ "values" (pick .Values.controller "nodeSelector" "tolerations")) | nindent 4 }}
    containers:
      - name: larkspur
        {{- include "larkspur.everyContainer" $ | nindent 8 }}
        args:
          - apply
          - /etc/larkspur/settings/settings.yaml
          - --credentials=/etc/larkspur/credentials
          - --admin={{ include "larkspur.domain" (list $ "admin") }}:7001
        resources: {requests: {cpu: 100m, memory: 128Mi}, limits: {memory: 128Mi}}
        volumeMounts:
          - {name: credentials, mountPath: /etc/larkspur/credentials, readOnly: true}
          - {name: settings, mountPath: /etc/larkspur/settings, readOnly: true}
    volumes:
      - {name: settings, configMap: {name: {{ $name }}-settings}}
      - name: credentials
        projected:
          defaultMode: 288 # 0440
          sources:
            - secret: {name: {{ $name }}-operator-tls}
            - secret: {name: {{ $name }}-tokens, items: [{key: operator.token, path: operator.token}]}
{{- end }}
