import inspect
import random
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator, Sequence

from ._options import Options
from ._result import FailureReason, Result, Row
from ._txn import Txn


def build_update(keys: Sequence[str], rows: list[Row | None], modify: Callable[[list[Row | None], Txn], object]) -> Txn:
    """Return a transaction that requires the versions of rows, with what modify appends to it."""
    transaction = Txn()
    for key, row in zip(keys, rows, strict=True):
        transaction.if_version(key, row.version if row else 0)
    # In each of these cases the update would commit without its writes.
    returned = modify(rows, transaction)
    if inspect.iscoroutine(returned):
        returned.close()
    if isinstance(returned, (Awaitable, Iterator, AsyncIterator)):
        raise TypeError("modify has returned an awaitable or an iterator, expected an ordinary function that appends its writes before it returns")
    if isinstance(returned, Txn) and returned is not transaction:
        raise TypeError("modify has returned another Txn, expected it to append to the one that it receives")
    return transaction


def draw_conflict_delay(result: Result, key_count: int, options: Options) -> float | None:
    """Return the seconds until an update is repeated, or None unless one of its version conditions was false."""
    if result.failure and result.failure.reason == FailureReason.CONDITION_FALSE and result.failure.index < key_count:
        return random.uniform(options.min_backoff, options.max_backoff)
    return None
