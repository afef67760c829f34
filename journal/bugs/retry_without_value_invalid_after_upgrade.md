# After an upgrade, the retry of a committed put without a value was "not committed"

**Found by** an independent, model-run test of the clients, in 2 of 2 runs. 83e5266 committed a credit with such a put. Its retry after the upgrade was `INVALID`, with the outcome `NOT_COMMITTED`.

**Cause.** The decoder [refused a missing value or a null delta](null_operand_commits.md) before the [lookup of a stored result](retry_invalid_after_upgrade.md).

**Fix.** The decoder only notes the missing operand. A request with an ID is then a lookup, and is `INVALID` if it has no stored result.
A test of that fix found the same answer from `txn --json`, which cannot send such a request. With an ID it now states the outcome `UNKNOWN`, and how to retry.

**Cost.** That refusal takes a round trip.

**Tests.** `compatibility.TestRequestWithAMissingOperandIsValidOnlyAsARetry`, and `TestInputErrorOfARetryLeavesTheOutcomeUnknown` of the command.
