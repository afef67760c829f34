# The Python client applied a write twice if its request ID was empty

**Found by** an independent, model-run test of the clients.

**Symptom.** `commit(transaction, "")` with one lost response applied an `add` twice.

**Cause.** The client created an ID only for `None`, so the server generated one for each attempt.

**Fix.** An empty ID counts as absent.

**Test.** `test_empty_request_id_is_replaced_by_one_for_all_attempts`.
