{{- if .Values.ship.enabled }}
{{- $ship := dict "root" . "role" "ship" "values" .Values.ship "rule" `{apiGroups: [""], resources: [pods], verbs: [list, watch]}` -}}
apiVersion: apps/v1
kind: DaemonSet
metadata: {{- include "shardlight.metadata" $ship | nindent 2 }}
spec:
  selector:
    matchLabels: {{- include "shardlight.selector" $ship | nindent 6 }}
  updateStrategy:
    type: RollingUpdate
    rollingUpdate: {maxUnavailable: 50%} # Lines wait in their files meanwhile.
  template:
    metadata:
      labels: {{- include "shardlight.selector" $ship | nindent 8 }}
      {{- with .Values.ship.podAnnotations }}
      annotations: {{ toJson . }}
      {{- end }}
    spec:
      {{- include "shardlight.pod" $ship | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-ship
      # Only their owner may read the pods' logs. The container has no capabilities.
      securityContext:
        runAsUser: 0
        runAsGroup: 0
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: ship
          {{- include "shardlight.container" . | nindent 10 }}
          {{- $skip := ternary list (list "--skip-container=shardlight-gateway") .Values.ship.audit }}
          args: {{ concat (list "ship" "--kubernetes" "--follow" "--state=/state") $skip (.Values.ship.args | default list) | toJson }}
          env:
            - {name: SHARDLIGHT_KUBERNETES_NODE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: SHARDLIGHT_URL, value: {{ include "shardlight.url" . | quote }}}
            - {name: SHARDLIGHT_CA, value: /credentials/ca.pem}
            - {name: SHARDLIGHT_TOKEN_FILE, value: /credentials/token}
            {{- range .Values.ship.env }}
            - {{ toJson . }}
            {{- end }}
          resources: {{ toJson .Values.ship.resources }}
          volumeMounts:
            - {name: logs, mountPath: /var/log/pods, readOnly: true}
            - {name: state, mountPath: /state}
            - {name: credentials, mountPath: /credentials, readOnly: true}
            {{- range .Values.ship.volumeMounts }}
            - {{ toJson . }}
            {{- end }}
      volumes:
        - {name: logs, hostPath: {path: /var/log/pods}}
        - {name: state, hostPath: {path: "{{ .Values.ship.stateDir }}/{{ .Release.Namespace }}_{{ .Release.Name }}", type: DirectoryOrCreate}}
        - {name: credentials, secret: {secretName: {{ .Release.Name }}-ship, defaultMode: 256}} # 0400
        {{- range .Values.ship.volumes }}
        - {{ toJson . }}
        {{- end }}
---
{{ include "shardlight.reader" $ship }}
{{- end }}
