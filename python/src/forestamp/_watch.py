"""The change feed. A node merges it, so the client only converts responses and resumes after the last token."""

import asyncio
import contextlib
import functools
import logging
import queue
import sys
import threading
import time
from collections.abc import AsyncGenerator, Callable, Sequence
from datetime import datetime, timedelta
from typing import NamedTuple
from uuid import UUID

import grpc

from ._fork import grpc_objects
from ._node import Node
from ._result import UNIX_EPOCH
from ._stream import open_channel
from .v1 import forestamp_pb2 as pb

_RETRY_DELAY = 0.2
# A node refuses a larger request with the status of OVERLOADED, which is retried.
_MAX_REQUEST_BYTES, _MAX_TOKEN_BYTES = 64 << 10, 128
_FINAL_CODES = (grpc.StatusCode.INVALID_ARGUMENT, grpc.StatusCode.UNIMPLEMENTED, grpc.StatusCode.UNAUTHENTICATED, grpc.StatusCode.PERMISSION_DENIED)
# A node sends a heartbeat every 100 ms. The timeout doubles with each failure in a row, since one message may be large.
_MIN_SILENCE_TIMEOUT, _MAX_SILENCE_TIMEOUT = 5.0, 160.0
# A stream from a fallback ends for a usable local node once it has lasted for a delay. That doubles while such returns fail.
_MIN_RETURN_DELAY, _MAX_RETURN_DELAY = 1.0, 300.0
# A node's default start is at least this long before the arrival of the request. After a longer delay, the client moves it back by that.
_START_MARGIN = 0.25
# A watch logs at most one interruption in this time.
_WARNING_INTERVAL = 5.0

_logger = logging.getLogger("forestamp")


# The results are named tuples, which cost a fraction of a frozen dataclass to create.
class Change(NamedTuple):
    """The state of a key after a transaction. A removed key has the value None and version 0."""

    key: str
    value: bytes | None
    version: int


class CommittedTransaction(NamedTuple):
    """A committed write, with its changes in key order. token resumes the feed after it."""

    position: str
    commit_time: datetime
    request_id: UUID
    changes: list[Change]
    token: str


class WatchBatch(NamedTuple):
    """The next part of the feed, or without transactions a heartbeat. token resumes the feed after it."""

    transactions: list[CommittedTransaction]
    token: str
    resolved_time: datetime
    """Every selected transaction with a commit_time up to this has been delivered."""


class WatchError(Exception):
    """The feed cannot continue on any node."""


class TokenExpiredError(WatchError):
    """The cluster no longer retains the changes after the token. oldest_token is the earliest valid one, if that is known."""

    def __init__(self, message: str, oldest_token: str | None = None) -> None:
        super().__init__(message)
        self.oldest_token = oldest_token


def create_watch_request(after: str | datetime | None, key_patterns: Sequence[str], split_index: int, split_count: int) -> pb.WatchRequest:
    if isinstance(key_patterns, str):
        raise TypeError(f"key_patterns is the str {key_patterns!r}, expected a sequence of patterns")
    request = pb.WatchRequest(key_patterns=key_patterns, split_index=split_index, split_count=split_count)
    if isinstance(after, datetime):
        request.after_time_us = (after - UNIX_EPOCH) // timedelta(microseconds=1)
    elif after is not None:
        request.after_token = after
    if request.ByteSize() > _MAX_REQUEST_BYTES - _MAX_TOKEN_BYTES:
        raise WatchError(f"after and key_patterns have {request.ByteSize()} bytes, the limit is {_MAX_REQUEST_BYTES - _MAX_TOKEN_BYTES}")
    return request


async def stream_batches(
    request: pb.WatchRequest, called_at: float, list_nodes: Callable[[], list[Node]], describe_connections: Callable[[], str],
    credentials: grpc.ChannelCredentials | None,
) -> AsyncGenerator[WatchBatch, None]:
    """Follow the feed on the nodes of list_nodes. Without a start in request, it begins before called_at, a time of time.monotonic."""
    failure_count, timeout, return_delay = 0, _MIN_SILENCE_TIMEOUT, _MIN_RETURN_DELAY
    connected_at, next_warning_at = time.monotonic(), 0.0
    while True:
        cause, nodes = "", sorted(list_nodes(), key=lambda node: node.is_fallback)
        if candidates := [node for node in nodes if node.is_usable()] or nodes:
            source, returns_at = candidates[failure_count % len(candidates)], time.monotonic() + return_delay
            try:
                async with contextlib.aclosing(_read_stream(request, source, credentials, timeout)) as batches:
                    async for batch, accepted_at in batches:
                        if not request.WhichOneof("start") and (delay := accepted_at - called_at) > _START_MARGIN:
                            request.after_time_us = (batch.resolved_time - timedelta(seconds=delay) - UNIX_EPOCH) // timedelta(microseconds=1)
                            failure_count -= 1
                            break
                        if request.after_token and batch.token != request.after_token:
                            failure_count, timeout = 0, _MIN_SILENCE_TIMEOUT
                            return_delay = return_delay if source.is_fallback else _MIN_RETURN_DELAY
                        request.after_token = batch.token
                        yield batch
                        nodes = list_nodes()  # It raises once the client is closed.
                        if source.is_fallback and time.monotonic() >= returns_at and any(node.is_usable() and not node.is_fallback for node in nodes):
                            failure_count, return_delay = -1, min(2 * return_delay, _MAX_RETURN_DELAY)
                            break
            except asyncio.TimeoutError:
                cause, timeout = f"{source.address} has sent no response for {timeout:g} s", min(2 * timeout, _MAX_SILENCE_TIMEOUT)
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.OUT_OF_RANGE:
                    raise TokenExpiredError(str(error.details()), _find_oldest_token(error)) from None
                if error.code() in _FINAL_CODES:
                    raise WatchError(str(error.details())) from None
                cause = f"{source.address}: {error.details()}"
            failure_count, connected_at = failure_count + 1, time.monotonic()
        elif time.monotonic() - connected_at >= _MIN_SILENCE_TIMEOUT:
            cause = f"no node is connected{describe_connections()}"
        if cause and time.monotonic() >= next_warning_at:
            next_warning_at = time.monotonic() + _WARNING_INTERVAL
            _logger.warning("the watch resumes after: %s", cause)
        for node in nodes:  # A client without calls learns only rarely which nodes are available.
            node.refresh_cluster_time(time.monotonic() - 1)
        await asyncio.sleep(_RETRY_DELAY)


async def _read_stream(
    request: pb.WatchRequest, source: Node, credentials: grpc.ChannelCredentials | None, timeout: float
) -> AsyncGenerator[tuple[WatchBatch, float], None]:
    """Yield each batch with the time by which request had arrived. Read at most one response ahead, so that a slow consumer holds back the node."""
    loop, channel = asyncio.get_running_loop(), open_channel(source.address, source.target, credentials, {"grpc.max_receive_message_length": -1})
    call = channel.unary_stream("/forestamp.v1.Forestamp/Watch", pb.WatchRequest.SerializeToString, pb.WatchResponse.FromString)(request)
    grpc_objects.update((channel, call))
    outcomes: asyncio.Queue[pb.WatchResponse | grpc.RpcError | None] = asyncio.Queue()
    permits: queue.SimpleQueue[bool] = queue.SimpleQueue()
    accepted_at = 0.0

    def read_responses() -> None:
        nonlocal accepted_at
        with channel, contextlib.suppress(RuntimeError):  # The event loop was closed first.
            try:
                call.initial_metadata()
                accepted_at = time.monotonic()
                while permits.get():
                    loop.call_soon_threadsafe(outcomes.put_nowait, next(call, None))
            except grpc.RpcError as error:
                loop.call_soon_threadsafe(outcomes.put_nowait, error)

    try:
        permits.put(True)
        threading.Thread(target=read_responses, name="forestamp-watch", daemon=True).start()
        while outcome := await asyncio.wait_for(outcomes.get(), timeout):
            if isinstance(outcome, grpc.RpcError):
                raise outcome
            permits.put(True)
            yield _convert_batch(outcome), accepted_at
    finally:
        permits.put(False)
        if not sys.is_finalizing():  # A daemon thread may have stopped with the lock of call.
            call.cancel()


def _find_oldest_token(error: grpc.RpcError) -> str | None:
    return next((str(value) for key, value in error.trailing_metadata() if key == "forestamp-oldest-token"), None)


@functools.lru_cache(maxsize=16)  # The transactions of a slot share one.
def _convert_time(time_us: int) -> datetime:
    return UNIX_EPOCH + timedelta(microseconds=time_us)


def _convert_batch(response: pb.WatchResponse) -> WatchBatch:
    transactions = [
        CommittedTransaction(
            transaction.position,
            _convert_time(transaction.commit_time_us),
            UUID(transaction.request_id),
            [
                Change(change.key, change.value.encode() or change.value_bytes, version) if (version := change.version) else Change(change.key, None, 0)
                for change in transaction.changes
            ],
            transaction.token,
        )
        for transaction in response.transactions
    ]
    return WatchBatch(transactions, response.token, _convert_time(response.resolved_time_us))
