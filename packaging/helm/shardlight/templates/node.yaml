{{- define "shardlight.node" -}}
args:
  - --machine={{ ternary "$(POD)" "$(MACHINE)" .Values.oneMachine }}
  - --ready-once-whole
  - --zone-file=/tmp/zone
  - --run-dir=/run/shardlight/receipts
container:
  ports:
    - {name: members, containerPort: 7481}
    - {name: metrics, containerPort: 7482}
mounts:
  # The kubelet makes the subPath with the mode of the tmpfs, so no step needs root, and the pod sees nothing else there.
  - {name: memory, mountPath: /run/shardlight, subPath: shardlight_{{ .Release.Namespace }}_{{ .Release.Name }}}
pod:
  serviceAccountName: {{ .Release.Name }}-node
  initContainers:
    - name: zone
      {{- include "shardlight.container" . | nindent 6 }}
      args: [chart, zone, $(MACHINE), {{ quote .Values.zones.label }}, /tmp/zone]
      env: [{name: MACHINE, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}]
      resources: {{ include "shardlight.resources" (dict "root" . "values" .Values.nodes) }}
      volumeMounts:
        - {name: tmp, mountPath: /tmp}
        - {name: account, mountPath: /var/run/secrets/kubernetes.io/serviceaccount, readOnly: true}
volumes:
  {{- if .Values.nodes.hostTmpfs }}
  - {name: memory, hostPath: {path: {{ quote .Values.nodes.hostTmpfs }}, type: Directory}}
  {{- else }}
  - {name: memory, emptyDir: {medium: Memory}}
  {{- end }}
  - name: account # Only the first step may call the API.
    projected:
      sources:
        - serviceAccountToken: {path: token}
        - configMap: {name: kube-root-ca.crt, items: [{key: ca.crt, path: ca.crt}]}
{{- end -}}

{{- $member := dict "root" . "role" "node" "values" .Values.nodes "count" (int .Values.nodes.count) "statusPort" 7482 "own" (include "shardlight.node" . | fromYaml) -}}
{{ include "shardlight.member" $member }}
---
{{ include "shardlight.reader" (set $member "rule" `{apiGroups: [""], resources: [nodes], verbs: [get]}`) }}
