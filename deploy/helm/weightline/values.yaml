# The image that you built from deploy/Containerfile.
image: ""
imagePullSecrets: []

# HOST[:PORT] of controllers that run outside Kubernetes. Give these, or `controller.replicas`.
controllers: []
# A ConfigMap with the key ca.pem.
authority: weightline-ca

# The versions that each namespace may mount, such as {serving: ["llama-3:*"]}. A * stands for any text.
allowedVersions: {}
# If your device plugin renames GPUs, list those resources so that quotas count them, such as [nvidia.com/a100].
gpuResources: []

controller:
  # How many controllers the chart runs: as many as `weightline init` was given. Five is right for production.
  replicas: 0
  # A Secret with the key setup.tar.
  secret: weightline-setup
  # Secrets whose keys become environment variables, such as the credentials for the bucket.
  environmentSecrets: []
  # The catalog needs a disk with fast syncs. Default: the cluster's default class.
  storageClass: ""
  storage: 32Gi
  # Set no memory limit. Reopening a large catalog can take several times the usual memory.
  resources:
    requests: {cpu: "1", memory: 4Gi}
  # No two controllers share a value of this label. Empty lets them share a node, for a trial.
  spreadOver: kubernetes.io/hostname
  selector: {}
  tolerations: []
  serviceAccountAnnotations: {}

node:
  # Secrets whose keys become environment variables of the agent, such as the credentials for a bucket.
  environmentSecrets: []
  # Where weights go on each node. A disk of their own is best.
  storePath: /var/lib/weightline/store
  # The node's key and configuration.
  statePath: /var/lib/weightline/agent
  kubeletDir: /var/lib/kubelet
  # The most that the store may hold, such as 3.5TB. Default: all that the kubelet's eviction leaves room for.
  disk: ""
  # The most of the page cache that is counted on for verified copies, such as 500GB.
  memory: ""
  # A cap on transfers each way, such as 10GB/s.
  link: ""
  # For transfers between nodes. The agent's metrics are on the next port, on loopback.
  port: 7410
  # Copies are relayed among nodes that have the same value of this label.
  rackLabel: topology.kubernetes.io/zone
  selector: {}
  tolerations:
    - operator: Exists
  # For a role at your cloud provider that may read the bucket.
  serviceAccountAnnotations: {}

gate:
  # A Secret with the key gate.token.
  secret: weightline-gate
  # A gate outlasts its controller, so a second one waits.
  replicas: 2
  # While the catalog is away, a gate is lifted after this long.
  liftAfterSeconds: 30
  # Require the chosen node, instead of preferring nodes that hold the copy.
  strict: false
  selector: {}
  tolerations: []

# For a cluster that is one site of a fleet. With these defaults it only dials out, which is enough to join one.
sites:
  # LoadBalancer or NodePort lets other sites dial this one's controllers, on port 7402 alone.
  serviceType: ""
  serviceAnnotations: {}
  # The networks from which the load balancer takes connections, such as [192.0.2.0/24].
  sourceRanges: []
  # A Node with the annotation weightline/gateway=HOST[:PORT] takes connections from other sites' machines there.
  gateways: false
