# `backup` copied another cluster that had taken a listed address

**Found by** an independent, model-run test of [the clients' fix](listed_endpoint_other_cluster.md). In 3 of 3 runs, `backup` exited 0 with none of the cluster's keys.

**Cause.** The operator's commands used the first endpoint that answered.

**Fix.** They also ask the other endpoints for their cluster ID, and fail if one differs.

**Cost.** A listed node that neither answers nor refuses delays such a command by 1 s.

**Test.** `TestAdminCommandsRefuseEndpointsOfTwoClusters` of the command.
