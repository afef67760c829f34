# `checksum` omitted a group that its endpoint did not know

**Found by** a model-run test of the operator's tools, as a lead. Mock nodes reproduced it.

**Symptom.** The command reported that the replicas of every group were equal, and had compared only the older groups.

**Cause.** It took the nodes from the cached status of an endpoint that had missed the addition.

**Fix.** It reads the current groups [as a backup does](../backup-completeness.md), and fails if it cannot.

**Cost.** One strict read.

**Test.** `backup.TestChecksumComparesAGroupThatItsEndpointDoesNotKnow`.
