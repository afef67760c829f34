# An absent delta committed as 0

An independent, model-run test of the clients found that a transfer whose credit was `None` in Python, or `NaN` in TypeScript, committed only its debit.

Protobuf takes `None` for an unset field, and `JSON.stringify` writes `NaN` as `null`, which is unset too. An unset delta is 0.

Python now passes deltas, versions and bounds through `operator.index`. The TypeScript example refuses, before it sends anything, an absent delta or
put value and any number that is not a safe integer. The cost: integers from 2^53 in magnitude must be strings there.

Tests: `python/tests/test_txn.py`, and "a transaction with an absent or inexact operand has no effect" in `examples/typescript`.
