# `restore` skipped a node with a stale address

An independent, model-run test of the operator's tools pointed the address of eu-0 at us-0. `restore` succeeded without expiring request IDs
on eu-0, where a retry then applied a second time.

Admin calls did not name their recipient. The fix of [backup_stale_address](backup_stale_address.md) covers this at no further cost:
`restore` now exits 1 and names the node.

Tests: `TestNodeRefusesAdminCallsForAnotherRecipient` and `TestRestoreFailsIfAnAddressLeadsToAnotherNode`.
