# `drain` drained another node through a stale address

An independent, model-run test of the operator's tools pointed the address of eu-0 at us-0. `drain eu-0` drained us-0 and reported success.

Admin calls did not name their recipient. The fix of [backup_stale_address](backup_stale_address.md) covers this at no further cost:
each call names its cluster, node and group, and any other node refuses it. The command now exits 1.

Test: `TestNodeRefusesAdminCallsForAnotherRecipient`.
