# docs/kubernetes.md is the manual, and docs/capacity.md helps with the sizes.

image:
  # Where you have pushed the image that packaging/build makes.
  repository: localhost/shardlight
  # The default is the chart's appVersion.
  tag: ""
  pullPolicy: IfNotPresent
  # The names of Secrets for the registry.
  pullSecrets: []

# Lets members of one kind share a machine, and request little of it. It is for trials, since all copies of a line can then be lost together.
oneMachine: false

zones:
  # The label of the machines that names their zone or rack. A shard's replicas go in different zones.
  label: topology.kubernetes.io/zone
  # Leave a pod pending if it would make the zones uneven. Every machine must then have the label.
  required: false

clusterDomain: cluster.local

# How long the cluster's DNS caches a name. Until then some members may not find a new pod,
# so it does not count as ready, and no rollout or drain stops the next.
dnsCacheSeconds: 30

# An upgrade waits rather than stop a pod while another of its kind is down. Set this for one that is to mend that pod.
rollBesideDownPods: false

nodes:
  # Each takes a machine of its own. Change it with "helm upgrade", which moves the lines first.
  count: 3
  # A tmpfs of the machine, where a node notes what its disk holds. With it, a new pod can serve again at once
  # beside a peer that has just died. Set it to "" where hostPath volumes are forbidden.
  hostTmpfs: /dev/shm
  # Kubernetes cannot change a StatefulSet's storage later. The default class is the cluster's.
  storage: {size: 300Gi, class: ""}
  resources:
    requests: {cpu: 2, memory: 4Gi}
    limits: {memory: 4Gi}
  # Every kind of pod takes these. "args" are further flags, and the others are as in a pod's spec.
  args: []
  env: []
  volumes: []
  volumeMounts: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

gateways:
  count: 2
  # Further names by which clients reach the gateways, for their certificate.
  hosts: []
  # A Secret with the token_file and ca_file of each remote cluster in the settings.
  remotesSecret: ""
  service: {type: ClusterIP, annotations: {}}
  storage: {size: 4Gi, class: ""}
  resources:
    requests: {cpu: 1, memory: 2Gi}
    limits: {memory: 2Gi}
  args: []
  env: []
  volumes: []
  volumeMounts: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Control has three members.
control:
  storage: {size: 8Gi, class: ""}
  resources:
    requests: {cpu: 250m, memory: 1Gi}
    limits: {memory: 1Gi}
  args: []
  env: []
  volumes: []
  volumeMounts: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""

# Sends the log of every pod, on every machine.
ship:
  enabled: true
  # Also send the gateways' logs, whose audit has everybody's queries. First route them to a dataset that few may read.
  audit: false
  # Where each machine keeps its progress. If that is deleted, the logs that the machine still has are sent again.
  stateDir: /var/lib/shardlight-ship
  resources:
    requests: {cpu: 50m, memory: 64Mi}
    limits: {memory: 512Mi}
  args: []
  env: []
  volumes: []
  volumeMounts: []
  podAnnotations: {}
  nodeSelector: {}
  tolerations: [{operator: Exists}]
  priorityClassName: ""
