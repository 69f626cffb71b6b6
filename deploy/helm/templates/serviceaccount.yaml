# Only controllers that rent call the API server. This account is for all other pods: it has no Role, and its token isn't mounted.
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "larkspur.metadata" (list $ "node") | nindent 2 }}
automountServiceAccountToken: false

{{- if include "larkspur.rents" . }}
{{- $name := include "larkspur.name" . }}
{{- $subjects := list (dict "kind" "ServiceAccount" "name" (print $name "-controller") "namespace" .Release.Namespace) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "larkspur.metadata" (list $ "controller") | nindent 2 }}
automountServiceAccountToken: false
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  {{- include "larkspur.metadata" (list $ "controller") | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [create, get, list, watch, patch, delete]}
  - {apiGroups: [""], resources: [podtemplates], verbs: [get]}
  # The receipts, whose names aren't known beforehand.
  - {apiGroups: [""], resources: [configmaps], verbs: [create, get, list, update, patch, delete]}
  # Some clusters ask for this before an object may hold up its owner's deletion.
  - {apiGroups: [""], resources: [configmaps/finalizers], resourceNames: [{{ $name }}], verbs: [update]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  {{- include "larkspur.metadata" (list $ "controller") | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-controller}
subjects: {{ toJson $subjects }}

{{- if .Values.machines.watchNodes }}
{{- $clusterWide := printf "%s:%s:nodes" $name .Release.Namespace }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ quote $clusterWide }}}
rules:
  - {apiGroups: [""], resources: [nodes], verbs: [list, watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ quote $clusterWide }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $clusterWide }}}
subjects: {{ toJson $subjects }}
{{- end }}
{{- end }}
