{{/* Gateways keep their names and disks, since their records are what shows that two nodes' disks have gone back. */}}
{{- define "shardlight.gateway" -}}
name: shardlight-gateway # ship knows the audit by this name.
args: ["--otlp-grpc-listen=:4317"{{ if .Values.gateways.remotesSecret }}, "--remotes-dir=/remotes"{{ end }}]
{{- with .Values.gateways.remotesSecret }}
mounts: [{name: remotes, mountPath: /remotes, readOnly: true}]
# It is optional, so that no gateway fails to start for want of another cluster's files.
volumes: [{name: remotes, secret: {secretName: {{ quote . }}, defaultMode: 288, optional: true}}] # 0440
{{- end }}
container:
  ports:
    - {name: https, containerPort: 7480}
    - {name: otlp, containerPort: 4317}
  # It serves until every machine has taken it out of the Service.
  lifecycle: {preStop: {sleep: {seconds: 5}}}
{{- end -}}

{{- $member := dict "root" . "role" "gateway" "values" .Values.gateways "count" (int .Values.gateways.count) "statusPort" 7480 "own" (include "shardlight.gateway" . | fromYaml) -}}
{{ include "shardlight.member" $member }}
---
apiVersion: v1
kind: Service
metadata:
  {{- include "shardlight.metadata" $member | nindent 2 }}
  {{- with .Values.gateways.service.annotations }}
  annotations: {{ toJson . }}
  {{- end }}
spec:
  type: {{ .Values.gateways.service.type }}
  selector: {{- include "shardlight.selector" $member | nindent 4 }}
  ports:
    - {name: https, port: 7480}
    - {name: otlp, port: 4317}
