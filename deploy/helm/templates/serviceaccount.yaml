# No role calls the API server. So this account has no Role, and its token isn't mounted.
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "larkspur.metadata" (list $ "node") | nindent 2 }}
automountServiceAccountToken: false
