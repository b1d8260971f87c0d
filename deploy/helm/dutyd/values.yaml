# docs/kubernetes.md shows how to install this chart. values.schema.json refuses an unknown key.

image:
  # Required. Build it from deploy/docker/Dockerfile.
  repository: ""
  # The default is the chart's appVersion.
  tag: ""
  pullSecrets: []

# 1 for one node, or 3 for three replicas on separate hosts with a gateway. It cannot change by an upgrade.
replicas: 1

# Required: the upstreams' URLs, in order of preference.
beaconNodes: []

# Further keys of the nodes' configuration file, such as network or commit-lead. A change restarts the nodes.
settings: {}

validators:
  # The names of the ConfigMaps whose keys are the list's files. Set either this or url.
  configMaps: []
  # The URL of a signer's keys, and the key of its bearer token in access.secretName.
  url: ""
  tokenKey: ""
  pollInterval: 10s

access:
  # Required: a Secret with one token per key. The key "admin" must exist, and with three replicas also "gateway".
  secretName: ""
  # The other keys of that Secret, each with a role and optionally clusters. A change restarts nothing.
  tokens:
    - {key: signer, role: read}

tls:
  # A Secret with tls.crt, tls.key and ca.crt turns on TLS.
  secretName: ""

# Only with one node.
beaconAPI:
  enabled: false
  gate: false

# Lets the pods of "helm install" wait up to 15 minutes for you to run "dutyd init". The chart itself never runs it.
awaitInit: false

# Before a node stops, it waits up to maxWaitSeconds for a time at which being down for this duration is safe.
maintenance:
  enabled: true
  duration: 60s
  maxWaitSeconds: 900
  # Further flags of "dutyd maintenance", such as --operators.
  extraArgs: []

# The node pods that a drain can evict at once. 0 blocks every drain.
maxUnavailable: 1

storage:
  size: 5Gi
  className: ""

node:
  # Set no CPU limit: throttling delays duties.
  resources:
    requests: {cpu: 500m, memory: 256Mi}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
  # For example, DUTYD_BEACON_NODES from a Secret, which overrides beaconNodes.
  extraEnv: []
  extraVolumes: []
  extraVolumeMounts: []

gateway:
  count: 2
  # Further keys of the gateways' configuration file.
  settings: {}
  resources:
    requests: {cpu: 500m, memory: 256Mi}
  podAnnotations: {}
  nodeSelector: {}
  tolerations: []
  priorityClassName: ""
