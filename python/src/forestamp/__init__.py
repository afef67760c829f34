"""Client of Forestamp.

    with forestamp.Client(["127.0.0.1:7400"]) as client:
        result = client.commit(forestamp.Txn().if_at_least("{alice}/balance", 30).add("{alice}/balance", -30))

AsyncClient has the same methods for asyncio. Both retry with the same request ID and hedge
around a paused node. A transaction applies at most once, and an error tells whether it may have.
"""

from ._async_client import AsyncClient
from ._blocking_client import Client
from ._options import Options
from ._result import (
    CommitError,
    ErrorCode,
    Failure,
    FailureReason,
    KeyVersion,
    NotCommittedError,
    OperationResult,
    OutcomeUnknownError,
    Result,
    Row,
)
from ._txn import Txn
from ._watch import Change, CommittedTransaction, TokenExpiredError, WatchBatch, WatchError

__all__ = [
    "AsyncClient",
    "Change",
    "Client",
    "CommitError",
    "CommittedTransaction",
    "ErrorCode",
    "Failure",
    "FailureReason",
    "KeyVersion",
    "NotCommittedError",
    "OperationResult",
    "Options",
    "OutcomeUnknownError",
    "Result",
    "Row",
    "TokenExpiredError",
    "Txn",
    "WatchBatch",
    "WatchError",
]
