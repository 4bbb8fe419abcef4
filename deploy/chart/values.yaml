# No image is published. Build one with deploy/Dockerfile, and give its name.
image: ""

# The cluster's name. By default, the release's name and namespace.
cluster: ""

# Each zone gets a StatefulSet, held to machines whose topology.kubernetes.io/zone it is.
# With no zones there is one set. Before you lower the number of nodes, drain those that go.
zones: []
nodesPerZone: 5

# At the install, a job founds the cluster, if its nodes are all empty. Turn this off to found it by 'verdict restore'.
init:
  enabled: true
  groups: 64

# Secrets that you make first. deploy/README.md has the commands.
secrets:
  nodes: verdict-nodes # ca.crt, tls.crt, tls.key and users
  admin: verdict-admin # ca.crt, and the secret of the user 'admin'
  gateway: verdict-gateway # ca.crt, and the secret of the user 'gateway'

storage:
  size: 50Gi
  class: ""

# A node takes its limit on memory from its container's.
resources:
  requests: {cpu: "2", memory: 8Gi}
  limits: {memory: 8Gi}

# Further flags of 'verdict serve'.
flags: []

# Each run leaves a file on this claim, which you make. Nothing removes old ones.
backup:
  claim: ""
  schedule: "0 * * * *"

# With a place, a Deployment of 'verdict archive'. That is s3://BUCKET/PREFIX, with a secret that has the AWS_
# variables, or else /backups/NAME, on a claim that you make.
archive:
  place: ""
  secret: ""
  claim: ""
  flags: []

# With an image, a Deployment of your gateway, which finds a proxy at 127.0.0.1:6379.
gateway:
  image: ""
  replicas: 2

# A tmpfs folder on the hosts, such as /dev/shm, for the sync marks. With it, a pod that is deleted and returns to
# its host proves that its disk is current; without it, only a restarted container does. It is off because
# restricted namespaces forbid a hostPath. Set it where they allow one. See journal/132-the-sync-mark.md.
hostMarks: ""
