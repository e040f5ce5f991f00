{{/*
A StatefulSet of one kind of member, and its disruption budget. Beside "root", "role" and "values", the dict has
"count", "statusPort", and the role's "own" additions: "args", "container", "mounts", "name", "pod" and "volumes".
*/}}
{{- define "shardlight.member" -}}
{{- $root := .root }}
{{- $name := $root.Release.Name }}
{{- $domain := printf "%s-members.%s" $name (include "shardlight.domain" $root) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "shardlight.metadata" . | nindent 2 }}
  annotations: {shardlight/template: {{ include "shardlight.template" . | quote }}}
spec:
  replicas: {{ .count }}
  serviceName: {{ $name }}-members
  # No member is ready until its peers run. A rollout still replaces one pod at a time.
  podManagementPolicy: Parallel
  persistentVolumeClaimRetentionPolicy: {whenDeleted: Retain, whenScaled: Retain}
  selector:
    matchLabels: {{- include "shardlight.selector" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "shardlight.selector" . | nindent 8 }}
      {{- with .values.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "shardlight.pod" . | nindent 6 }}
      {{- include "shardlight.unprivileged" . | nindent 6 }}
      automountServiceAccountToken: false
      {{- if not $root.Values.oneMachine }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "shardlight.selector" . | nindent 18 }}
      {{- end }}
      topologySpreadConstraints:
        - topologyKey: {{ quote $root.Values.zones.label }}
          maxSkew: 1
          whenUnsatisfiable: {{ ternary "DoNotSchedule" "ScheduleAnyway" $root.Values.zones.required }}
          labelSelector:
            matchLabels: {{- include "shardlight.selector" . | nindent 14 }}
      {{- with .own.pod }}{{ toYaml . | nindent 6 }}{{ end }}
      containers:
        - name: {{ .own.name | default .role }}
          {{- include "shardlight.container" $root | nindent 10 }}
          args: {{ concat (list .role) (.own.args | default list) (.values.args | default list) | toJson }}
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: SHARDLIGHT_NAME, value: $(POD)}
            - {name: SHARDLIGHT_ADVERTISE, value: "$(POD).{{ $domain }}"}
            - {name: SHARDLIGHT_CONTROL, value: "{{ range $i := until 3 }}{{ if $i }},{{ end }}{{ $name }}-control-{{ $i }}.{{ $domain }}{{ end }}"}
            - {name: SHARDLIGHT_DIR, value: /data/shardlight}
            - {name: SHARDLIGHT_CREDENTIALS, value: /credentials}
            {{- range .values.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ include "shardlight.resources" . }}
          readinessProbe:
            httpGet: {scheme: HTTPS, port: {{ .statusPort }}, path: /ready}
            {{- if ne .role "gateway" }}
            initialDelaySeconds: {{ $root.Values.dnsCacheSeconds }}
            {{- end }}
            periodSeconds: 1
            timeoutSeconds: 3
            failureThreshold: 5
          # The cluster goes around a slow member by itself, so only one that has hung for a minute is restarted.
          livenessProbe:
            httpGet: {scheme: HTTPS, port: {{ .statusPort }}, path: /healthz}
            periodSeconds: 10
            timeoutSeconds: 10
            failureThreshold: 6
          {{- toYaml .own.container | nindent 10 }}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            - {name: tmp, mountPath: /tmp}
            {{- range concat (.own.mounts | default list) (.values.volumeMounts | default list) }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: credentials, secret: {secretName: {{ $name }}-member, defaultMode: 288}} # 0440
        - {name: tmp, emptyDir: {}}
        {{- range concat (.own.volumes | default list) (.values.volumes | default list) }}
        - {{ toJson . }}
        {{- end }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: {{ .values.storage.size }}}}
        {{- with .values.storage.class }}
        storageClassName: {{ quote . }}
        {{- end }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {{- include "shardlight.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- include "shardlight.selector" . | nindent 6 }}
{{- end }}
