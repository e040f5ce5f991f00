{{/* These take the root, or a dict of "root", "role" and that role's "values". */}}

{{- define "shardlight.selector" -}}
app.kubernetes.io/name: shardlight
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
app.kubernetes.io/component: {{ .role }}
{{- end }}

{{- define "shardlight.metadata" -}}
name: {{ .root.Release.Name }}-{{ .role }}
namespace: {{ .root.Release.Namespace | quote }}
labels: {{- include "shardlight.selector" . | nindent 2 }}
{{- end }}

{{- define "shardlight.domain" -}}
{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "shardlight.url" -}}
https://{{ .Release.Name }}-gateway.{{ include "shardlight.domain" . }}:7480
{{- end }}

{{/* A fingerprint of all that a role's pods are made from. If it stays the same, an upgrade replaces none of them. */}}
{{- define "shardlight.template" -}}
{{- $common := omit .root.Values "nodes" "gateways" "control" "ship" "rollBesideDownPods" }}
{{- list .root.Chart.Version .root.Chart.AppVersion $common (omit .values "count" "hosts" "service") | toJson | sha256sum | trunc 16 }}
{{- end }}

{{/* On one machine, the members' usual requests would add up to 9 cores and 19 GiB. */}}
{{- define "shardlight.resources" -}}
{{- $small := dict "requests" (dict "cpu" "100m" "memory" "256Mi") }}
{{- merge (ternary $small dict .root.Values.oneMachine) (.values.resources | default dict) | toJson }}
{{- end }}

{{/* The part of a container that all have. */}}
{{- define "shardlight.container" -}}
image: "{{ .Values.image.repository }}:{{ .Values.image.tag | default .Chart.AppVersion | replace "+" "_" }}"
imagePullPolicy: {{ .Values.image.pullPolicy }}
terminationMessagePolicy: FallbackToLogsOnError
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{/* The part of a pod's spec that all have. Links to services would set variables that start with SHARDLIGHT_. */}}
{{- define "shardlight.pod" -}}
enableServiceLinks: false
{{- with .root.Values.image.pullSecrets }}
imagePullSecrets:
{{- range . }}
  - name: {{ . | quote }}
{{- end }}
{{- end }}
{{- with .values.priorityClassName }}
priorityClassName: {{ . | quote }}
{{- end }}
nodeSelector: {{ merge (dict "kubernetes.io/os" "linux") (.values.nodeSelector | default dict) | toJson }}
{{- with .values.tolerations }}
tolerations: {{ toJson . }}
{{- end }}
{{- end }}

{{- define "shardlight.unprivileged" -}}
securityContext:
  runAsNonRoot: true
  runAsUser: 65532
  runAsGroup: 65532
  fsGroup: 65532
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* A service account that may read one kind of object in the whole cluster. The dict also has the "rule". */}}
{{- define "shardlight.reader" -}}
{{- $name := printf "shardlight:%s:%s-%s" .root.Release.Namespace .root.Release.Name .role -}}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "shardlight.metadata" . | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRole
metadata: {name: {{ quote $name }}}
rules: [{{ .rule }}]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: ClusterRoleBinding
metadata: {name: {{ quote $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: ClusterRole, name: {{ quote $name }}}
subjects: [{kind: ServiceAccount, name: {{ .root.Release.Name }}-{{ .role }}, namespace: {{ quote .root.Release.Namespace }}}]
{{- end }}
