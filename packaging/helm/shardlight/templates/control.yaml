{{- define "shardlight.control" -}}
container:
  # The count is in a ConfigMap, so that a change of it restarts nothing.
  envFrom: [{configMapRef: {name: {{ .Release.Name }}-control}}]
  ports:
    - {name: members, containerPort: 7483}
    - {name: metrics, containerPort: 7484}
    - {name: etcd, containerPort: 7485}
{{- end -}}

{{- $member := dict "root" . "role" "control" "values" .Values.control "count" 3 "statusPort" 7484 "own" (include "shardlight.control" . | fromYaml) -}}
{{ include "shardlight.member" $member }}
---
apiVersion: v1
kind: ConfigMap
metadata: {{- include "shardlight.metadata" $member | nindent 2 }}
data:
  SHARDLIGHT_NODES: {{ .Values.nodes.count | int | quote }} # The cluster is created once this many have joined.
