"""The change feed. A node merges it, so the client only converts responses and resumes after the last token."""

import asyncio
import contextlib
import functools
import itertools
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
# The responses that wait for the consumer become one batch, so that it cannot fall behind heartbeats. From this size on they hold back the node.
_MAX_QUEUED_BYTES = 1 << 20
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
    credentials: grpc.ChannelCredentials | None, closing: asyncio.Future[None] | None = None,
) -> AsyncGenerator[WatchBatch, None]:
    """Follow the feed on the nodes of list_nodes. Without a start in request, it begins before called_at, a time of time.monotonic.

    The result of closing interrupts the wait for a response, after which list_nodes must raise.
    """
    failure_count, timeout, return_delay = 0, _MIN_SILENCE_TIMEOUT, _MIN_RETURN_DELAY
    connected_at, next_warning_at = time.monotonic(), 0.0
    indexes: dict[str, int] = {}  # The order of list_nodes rotates, possibly in step with failure_count.
    while True:
        cause, nodes = "", sorted(list_nodes(), key=lambda node: (node.is_fallback, indexes.setdefault(node.address, len(indexes))))
        if candidates := [node for node in nodes if node.is_usable()] or nodes:
            source, returns_at = candidates[failure_count % len(candidates)], time.monotonic() + return_delay
            final_error: WatchError | None = None
            try:
                async with contextlib.aclosing(_read_stream(request, source, credentials, timeout, closing)) as batches:
                    async for batch, accepted_at in batches:
                        if not request.WhichOneof("start") and (delay := accepted_at - called_at) > _START_MARGIN:
                            request.after_time_us = (batch.resolved_time - timedelta(seconds=delay) - UNIX_EPOCH) // timedelta(microseconds=1)
                            failure_count -= 1
                            break
                        if request.after_token and batch.token != request.after_token:
                            failure_count, timeout = 0, _MIN_SILENCE_TIMEOUT
                            return_delay = return_delay if source.is_fallback else _MIN_RETURN_DELAY
                        request.after_token = batch.token
                        list_nodes()  # It raises once the client is closed, which ends a stream that was being read then.
                        yield batch
                        nodes = list_nodes()
                        if source.is_fallback and time.monotonic() >= returns_at and any(node.is_usable() and not node.is_fallback for node in nodes):
                            failure_count, return_delay = -1, min(2 * return_delay, _MAX_RETURN_DELAY)
                            break
            except asyncio.TimeoutError:
                cause, timeout = f"{source.address} has sent no response for {timeout:g} s", min(2 * timeout, _MAX_SILENCE_TIMEOUT)
            except ConnectionError as error:
                cause = f"{source.address}: {error}"
            except grpc.RpcError as error:
                if error.code() == grpc.StatusCode.OUT_OF_RANGE:
                    final_error = TokenExpiredError(str(error.details()), _find_oldest_token(error))
                elif error.code() in _FINAL_CODES:
                    final_error = WatchError(str(error.details()))
                cause = f"{source.address}: {error.details()}"
            if final_error:  # Within the handler it would refer to the gRPC call, which prevents a fork.
                raise final_error
            nodes = list_nodes()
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
    request: pb.WatchRequest, source: Node, credentials: grpc.ChannelCredentials | None, timeout: float, closing: asyncio.Future[None] | None = None
) -> AsyncGenerator[tuple[WatchBatch, float], None]:
    """Yield each batch with the time by which request had arrived. The first is one response, and each later one all that have arrived."""
    loop, channel = asyncio.get_running_loop(), open_channel(source.address, source.target, credentials, {"grpc.max_receive_message_length": -1})
    call = channel.unary_stream("/forestamp.v1.Forestamp/Watch", pb.WatchRequest.SerializeToString)(request)
    grpc_objects.update((channel, call))
    outcomes: asyncio.Queue[bytes | Exception] = asyncio.Queue()
    taken_byte_counts: queue.SimpleQueue[int | None] = queue.SimpleQueue()  # None ends the thread.
    accepted_at, expected_id = 0.0, source.identity.cluster_id

    def read_responses() -> None:
        nonlocal accepted_at
        with channel, contextlib.suppress(RuntimeError):  # The event loop was closed first.
            try:
                # The new connection may have led elsewhere. Earlier releases name no cluster.
                cluster_id = dict(call.initial_metadata() or ()).get("forestamp-cluster-id", expected_id)
                if expected_id and cluster_id != expected_id:
                    raise ConnectionError(f"it has led to cluster {cluster_id!r}, expected {expected_id}")
                accepted_at, queued_bytes = time.monotonic(), 0
                for response in call:
                    loop.call_soon_threadsafe(outcomes.put_nowait, response)
                    queued_bytes += len(response)
                    while queued_bytes >= _MAX_QUEUED_BYTES:
                        if (byte_count := taken_byte_counts.get()) is None:
                            return
                        queued_bytes -= byte_count
                raise ConnectionError("the node ended the stream")
            except (grpc.RpcError, ConnectionError) as error:
                loop.call_soon_threadsafe(outcomes.put_nowait, error)

    def interrupt_wait(_: object) -> None:
        outcomes.put_nowait(ConnectionError("the client is closed"))

    closing = closing or loop.create_future()
    closing.add_done_callback(interrupt_wait)
    try:
        threading.Thread(target=read_responses, name="forestamp-watch", daemon=True).start()
        for batch_index in itertools.count():
            # Before Python 3.12, asyncio.wait_for can discard a cancellation.
            timer = loop.call_later(timeout, outcomes.put_nowait, asyncio.TimeoutError())
            try:
                arrived = [await outcomes.get()]
            finally:
                timer.cancel()
            if isinstance(arrived[0], Exception):
                raise arrived[0]
            while batch_index and not outcomes.empty():
                arrived.append(outcomes.get_nowait())
            # That decodes as all their transactions, with the token and the time of the last.
            data = b"".join(outcome for outcome in arrived if isinstance(outcome, bytes))
            taken_byte_counts.put(len(data))
            yield _convert_batch(pb.WatchResponse.FromString(data)), accepted_at
            for outcome in arrived:
                if not isinstance(outcome, (bytes, asyncio.TimeoutError)):
                    raise outcome
    finally:
        closing.remove_done_callback(interrupt_wait)
        taken_byte_counts.put(None)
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
