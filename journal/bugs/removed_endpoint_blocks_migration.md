# A client did not follow a migration after a listed node's group was removed

**Found by** an independent, model-run test of the clients.

**Symptom.** A running Go or Python client refused the new cluster for good, although all its addresses led there.

**Cause.** A client changes its cluster only once every listed address has last led to the new one. It stopped dialing the address of a removed node, but kept that address's last cluster ID.

**Fix.** An address that a cluster has named as removed no longer counts for that cluster.

**What failed.** The first fix deleted the ID with the endpoint. A model-run test of it left the removed node running, as the manual requires, until the old cluster stopped. The endpoint then never went.

**Tests.** `client.TestClientFollowsAMigrationAfterTheRemovalOfAListedNode`, and in Python `test_client_follows_a_migration_after_the_removal_of_a_listed_node`.
