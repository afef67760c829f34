# `topology plan` and `apply` refused a cluster file over 64 KiB

**Found by** a review of the code against the sources of its libraries.

**Symptom.** `received message larger than max`, from about 270 nodes with the names of Kubernetes.

**Cause.** gRPC has one limit for a server, which is low because it receives unary requests outside the memory budget.

**Fix.** The two methods are served as streams that read up to 4 MiB themselves, after the check of the role. Their protocol is unchanged.

**Cost.** They refuse compressed requests. The cluster state, of at most 256 KiB, still bounds the names and addresses of all nodes, with a clear error.

**Test.** `localcluster.TestTopologyCommandsAcceptTheClusterFileOfThousandsOfNodes`.
