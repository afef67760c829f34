# Python's `update` committed without its conditions if its keys came from a generator

**Found by** a model-run test of the clients.

**Symptom.** `get_many` returned no rows. `update` passed no rows to its function, committed without any version condition, and then raised `TypeError`.

**Cause.** Both iterated over `keys` several times.

**Fix.** Each copies the keys once, in the caller's thread. A search for the same kind of mistake found four more, which are fixed too: `endpoints` and `fallback_endpoints` were also
iterated twice; `put` and `delete` with a `bytes` key raised `KeyError` after their commit; and `update` committed without writes if its function returned a generator or a lazy `map`, or
built a `Txn` of its own.

**Tests.** `test_keys_from_an_iterator` and `test_call_that_would_be_misread_writes_nothing` in `python/tests/test_cluster.py`.
