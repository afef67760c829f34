# Kubernetes could evict only the wrong pod, and the image had no root certificates

**Found by** a review of the manifests against the documentation of Kubernetes.

**Symptom.** While a group lacked a replica, its unready pods could be evicted, and no others. Only `preStop` protected them, which an evictor can shorten. The image could not reach S3 over HTTPS.

**Cause.** Kubernetes evicts an unready pod while the ready ones satisfy the budget, and a ready one only while they exceed it. The slim base image has no `ca-certificates`.

**Fix.** No budget permits the second without the first, so it now permits neither. The image copies the certificates of the build stage.

**Cost.** Draining a machine needs `--disable-eviction`, or the deletion of its pod.

**Test.** `deploy.TestDisruptionBudgetPermitsNoEvictionOfAnUnreadyPod` and `TestImageHasRootCertificates` check only the files. Neither has run on Kubernetes or Docker.
