{{- /* "go doc ./internal/cluster/chart" says what the two jobs do. Their account exists only while one of them runs. */ -}}
{{- $name := .Release.Name }}
{{- $events := dict "before" "pre-install,pre-upgrade,pre-rollback" "after" "post-install,post-upgrade,post-rollback" }}
{{- $gateway := printf "%s-gateway" $name }}
{{- $hosts := list $gateway (printf "%s.%s" $gateway .Release.Namespace) (printf "%s.%s.svc" $gateway .Release.Namespace) (printf "%s.%s" $gateway (include "shardlight.domain" .)) }}
{{- $hosts = concat $hosts (list (printf "*.%s-members.%s" $name (include "shardlight.domain" .))) .Values.gateways.hosts }}

{{- define "shardlight.hookAccount" }}
{{- include "shardlight.metadata" (dict "root" . "role" "hooks") }}
annotations:
  helm.sh/hook: pre-install,pre-upgrade,pre-rollback,post-install,post-upgrade,post-rollback
  helm.sh/hook-weight: "-1"
  helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "shardlight.hookAccount" . | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {{- include "shardlight.hookAccount" . | nindent 2 }}
rules:
  - {apiGroups: [""], resources: [secrets], verbs: [create]}
  - apiGroups: [""]
    resources: [secrets]
    resourceNames: [{{ range list "authority" "member" "admin" "ship" "search" }}{{ $name }}-{{ . }}, {{ end }}{{ $name }}-metrics]
    verbs: [get, update]
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [list, delete]}
  - {apiGroups: [batch], resources: [jobs], resourceNames: [{{ $name }}-after], verbs: [delete]}
  - {apiGroups: [apps], resources: [statefulsets], resourceNames: [{{ $name }}-control, {{ $name }}-gateway, {{ $name }}-node], verbs: [get]}
  - {apiGroups: [""], resources: [pods], verbs: [list]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {{- include "shardlight.hookAccount" . | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}-hooks}
subjects: [{kind: ServiceAccount, name: {{ $name }}-hooks, namespace: {{ quote .Release.Namespace }}}]
{{- range $step, $when := $events }}
{{- $job := dict "root" $ "role" $step "values" $.Values.control }}
---
apiVersion: batch/v1
kind: Job
metadata:
  {{- include "shardlight.metadata" $job | nindent 2 }}
  annotations:
    helm.sh/hook: {{ $when }}
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
    helm.sh/hook-output-log-policy: hook-failed
spec:
  backoffLimit: 0
  podFailurePolicy:
    rules: [{action: Ignore, onPodConditions: [{type: DisruptionTarget, status: "True"}]}]
  template:
    metadata:
      labels: {{- include "shardlight.selector" $job | nindent 8 }}
    spec:
      {{- include "shardlight.pod" $job | nindent 6 }}
      {{- include "shardlight.unprivileged" $ | nindent 6 }}
      serviceAccountName: {{ $name }}-hooks
      restartPolicy: Never
      containers:
        - name: {{ $step }}
          {{- include "shardlight.container" $ | nindent 10 }}
          args:
            - chart
            - {{ $step }}
            - {{ quote $.Release.Namespace }}
            - {{ quote $name }}
            - --nodes={{ int $.Values.nodes.count }}
            - --url={{ include "shardlight.url" $ }}
            - {{ join "," $hosts | printf "--hosts=%s" | quote }}
            {{- if not $.Values.rollBesideDownPods }}
            {{- range $role, $values := dict "control" $.Values.control "gateway" $.Values.gateways "node" $.Values.nodes }}
            - --template={{ $role }}={{ include "shardlight.template" (dict "root" $ "values" $values) }}
            {{- end }}
            {{- end }}
          resources:
            requests: {cpu: 10m, memory: 64Mi}
            limits: {memory: 256Mi}
          volumeMounts: [{name: tmp, mountPath: /tmp}]
      volumes: [{name: tmp, emptyDir: {medium: Memory}}]
{{- end }}
