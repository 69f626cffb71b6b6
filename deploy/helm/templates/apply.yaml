{{- $spec := include "larkspur.apply" . }}
{{- $given := include "larkspur.given" (list $ .Release.Revision) }}
# The controllers read the settings only to found the cluster, and the chart can't know what they have saved since, or lost in a
# restore. So every revision gives them its values. This is no hook, which would wait for pods that may need those values to turn ready.
# The file doesn't get the release's revision, since every upgrade with old values could then bring back a budget that was cut.
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ include "larkspur.name" . }}-apply-{{ print $given $spec | sha256sum | trunc 8 }}
  namespace: {{ .Release.Namespace | quote }}
  labels:
    {{- include "larkspur.selector" (list $ "apply") | nindent 4 }}
  annotations: {larkspur/given: {{ quote $given }}}
spec:
  # It waits about half an hour for a leader.
  backoffLimit: 9
  {{- $spec | nindent 2 }}

{{- /* An upgrade that asks for nothing new succeeds with no leader, so it can mend a cluster that has none. */}}
{{- $asksForMore := true }}
{{- range (lookup "batch/v1" "Job" .Release.Namespace "").items }}
  {{- $ours := eq (dig "metadata" "labels" "app.kubernetes.io/instance" "" .) $.Release.Name }}
  {{- if and $ours (eq (dig "metadata" "annotations" "larkspur/given" "" .) (include "larkspur.given" (list $ (sub $.Release.Revision 1)))) }}
    {{- $asksForMore = false }}
    {{- /* Values that were refused are still new. */}}
    {{- range dig "status" "conditions" list . }}{{ if eq (get . "reason") "PodFailurePolicy" }}{{ $asksForMore = true }}{{ end }}{{ end }}
  {{- end }}
{{- end }}
{{- /* The hook's own Job stays only if it failed. */}}
{{- if or $asksForMore (lookup "batch/v1" "Job" .Release.Namespace (print (include "larkspur.name" .) "-apply")) }}
---
# By default Helm waits only for a hook. This one repeats the apply, so that the upgrade fails unless its values are saved.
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
  # The command itself tries again through a change of leader.
  backoffLimit: 0
  ttlSecondsAfterFinished: 86400
  {{- $spec | nindent 2 }}
{{- end }}
