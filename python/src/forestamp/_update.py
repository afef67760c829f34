import inspect
import random
from collections.abc import Callable, Sequence

from ._options import Options
from ._result import FailureReason, Result, Row
from ._txn import Txn


def build_update(keys: Sequence[str], rows: list[Row | None], modify: Callable[[list[Row | None], Txn], object]) -> Txn:
    """Return a transaction that requires the versions of rows, with what modify appends to it."""
    transaction = Txn()
    for key, row in zip(keys, rows):
        transaction.if_version(key, row.version if row else 0)
    if inspect.iscoroutine(returned := modify(rows, transaction)):  # The update would commit without its writes.
        returned.close()
        raise TypeError("modify is a coroutine function, expected an ordinary function")
    return transaction


def draw_conflict_delay(result: Result, key_count: int, options: Options) -> float | None:
    """Return the seconds until an update is repeated, or None unless one of its version conditions was false."""
    if result.failure and result.failure.reason == FailureReason.CONDITION_FALSE and result.failure.index < key_count:
        return random.uniform(options.min_backoff, options.max_backoff)
    return None
