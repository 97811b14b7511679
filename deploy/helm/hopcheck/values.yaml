# Build it from deploy/container/Dockerfile, and push it to a registry of your own.
image:
  repository: hopcheck
  # By default, the chart's appVersion.
  tag: ""
  pullSecrets: []

# A ConfigMap of yours whose key network.json has the first topology. It may be gzipped.
# By default it is RELEASE-network.
networkConfigMap: ""

# Each role has a Secret of yours with its nodes' credentials, by default RELEASE-ROLE-tls.
log:
  # Set it once. Later, add or replace a log node as the manual says.
  count: 5
  tlsSecret: ""
  storage: 100Gi
  storageClass: ""
  resources:
    requests: {cpu: "2", memory: 8Gi}
  nodeSelector: {}
  tolerations: []
verifier:
  count: 3
  tlsSecret: ""
  resources:
    requests: {cpu: "8", memory: 16Gi}
  nodeSelector: {}
  tolerations: []
gateway:
  count: 2
  tlsSecret: ""
  resources:
    requests: {cpu: "2", memory: 2Gi}
  nodeSelector: {}
  tolerations: []

# No two nodes of a role share a value of this label. Leave it empty only for a trial on one machine.
spreadBy: kubernetes.io/hostname

service:
  type: ClusterIP
  annotations: {}
  # The host:port by which clients and browsers reach it, if that isn't its name inside Kubernetes.
  address: ""

# The cluster file's `log_id`, which a restore or a recovery gives.
logId: ""

# The rest of the cluster file, in TOML: keys such as `replicas` first, and then tables such as [sign_on].
settings: ""

metrics:
  # Makes a PodMonitor, for the Prometheus operator. Name a Secret whose key prometheus.pem is a read-only credential.
  credentialSecret: ""
  labels: {}
