{{- /*
A StatefulSet whose pods start together updates a pod once those with higher numbers are ready, whatever has become of the
others, and heeds no disruption budget. These policies have the API server refuse that deletion, which the StatefulSet tries again.

The API server judges by its caches, so each policy covers the other's blind moment. The StatefulSet counts a pod that has just
been told to stop as ready. The pods say nothing of one that has ended and hasn't been made again yet.
*/}}
{{- if .Values.guardUpdates }}
{{- $serves := "!has(%[1]s.metadata.deletionTimestamp) && %[1]s.status.?conditions.orValue([]).exists(c, c.type == 'Ready' && c.status == 'True')" }}
{{- /* Once no policy reads StatefulSets, the API server stops that cache for good. It then shows one that was deleted, or unguarded. */}}
{{- $stale := "!oldObject.metadata.ownerReferences.exists(o, o.uid == params.metadata.uid) || params.metadata.annotations['larkspur/guarded'] != 'true'" }}
{{- $allServe := dict
  "Pod" (printf $serves "params")
  "StatefulSet" (print $stale " || params.status.?readyReplicas.orValue(0) >= params.spec.replicas") }}
{{- range $kind, $rule := $allServe }}
{{- $policy := printf "%s.%s.%s" (include "larkspur.name" $) $.Release.Namespace (lower $kind) }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicy
metadata: {name: {{ $policy }}}
spec:
  # A policy that can't be judged keeps no pod from being deleted.
  failurePolicy: Ignore
  paramKind: {apiVersion: {{ eq $kind "Pod" | ternary "v1" "apps/v1" }}, kind: {{ $kind }}}
  matchConstraints:
    namespaceSelector: {matchLabels: {kubernetes.io/metadata.name: {{ quote $.Release.Namespace }}}}
    resourceRules:
      - {apiGroups: [""], apiVersions: [v1], resources: [pods], operations: [DELETE]}
  matchConditions:
    # kubectl and the garbage collector give a propagation policy, and a forced deletion gives no grace.
    - name: by-its-set
      expression: "!has(request.options.propagationPolicy) && request.options.?gracePeriodSeconds.orValue(1) > 0"
    - name: it-serves
      expression: {{ printf $serves "oldObject" | quote }}
  validations:
    - expression: {{ quote $rule }}
      message: another pod of its role isn't ready, so the update waits
{{- range $role := list "controller" "registrar" "dispatcher" }}
{{- $labels := include "larkspur.selector" (list $ $role) | fromYaml | toJson }}
---
apiVersion: admissionregistration.k8s.io/v1
kind: ValidatingAdmissionPolicyBinding
metadata: {name: {{ $policy }}.{{ $role }}}
spec:
  policyName: {{ $policy }}
  validationActions: [Deny]
  matchResources: {objectSelector: {matchLabels: {{ $labels }}}}
  paramRef: {namespace: {{ quote $.Release.Namespace }}, selector: {matchLabels: {{ $labels }}}, parameterNotFoundAction: Allow}
{{- end }}
{{- end }}
{{- end }}
