{{- if or (gt (len .Release.Name) 40) (not (regexMatch "^[a-z][a-z0-9-]*$" .Release.Name)) }}
{{- fail "the release's name must start with a letter, and have at most 40 letters, digits and hyphens" }}
{{- end -}}
# Gives each member a name in DNS. Members must find each other in order to become ready.
apiVersion: v1
kind: Service
metadata: {{- include "shardlight.metadata" (dict "root" . "role" "members") | nindent 2 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: shardlight
    app.kubernetes.io/instance: {{ quote .Release.Name }}
