{{- $name := include "larkspur.name" . }}
{{- /* An upgrade that follows a finished one with the same settings needs no leader, so it can mend a cluster that has none. */}}
{{- $last := sub .Release.Revision 1 }}
{{- $finished := lookup "v1" "Secret" .Release.Namespace (printf "sh.helm.release.v1.%s.v%d" .Release.Name $last) | dig "metadata" "labels" "status" "" | eq "deployed" }}
{{- $given := lookup "v1" "ConfigMap" .Release.Namespace (print $name "-settings") | dig "metadata" "annotations" "larkspur/given" "" }}
{{- if not (and $finished (eq $given (include "larkspur.given" (list $ $last)))) }}
# The controllers read the settings only to found the cluster. This gives them what has changed in the values since.
# The file doesn't get the release's revision, since every upgrade with old values could then bring back a budget that was cut.
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "larkspur.metadata" (list $ "apply") | nindent 2 }}
  annotations:
    # A rollback has no hook. If one fails, as it must after a cut, Helm refuses all upgrades as "in progress".
    helm.sh/hook: post-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  # The command itself tries again through a change of leader, and a refusal would only be repeated.
  backoffLimit: 0
  ttlSecondsAfterFinished: 86400
  template:
    metadata:
      labels:
        {{- include "larkspur.selector" (list $ "apply") | nindent 8 }}
    spec:
      restartPolicy: Never
      serviceAccountName: {{ $name }}-node
      automountServiceAccountToken: false
      {{- include "larkspur.everyPod" (dict "root" $ "values" (pick .Values.controller "nodeSelector" "tolerations")) | nindent 6 }}
      containers:
        - name: larkspur
          {{- include "larkspur.everyContainer" $ | nindent 10 }}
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
