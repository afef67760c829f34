from __future__ import annotations

import asyncio
import random
import secrets
import time
from collections.abc import AsyncIterator, Sequence
from uuid import UUID

from ._fork import check_process, grpc_users, register_client
from ._node import MAX_ID_SKEW, Call, Node
from ._options import Options
from ._result import ErrorCode, NotCommittedError, OutcomeUnknownError, Result, Row, convert_response
from ._router import TICK_INTERVAL, Budget, Router
from ._txn import Txn
from ._waiters import MAX_IN_FLIGHT_COUNT
from .v1 import forestamp_pb2 as pb

_RETRYABLE_CODES = (pb.Error.OVERLOADED, pb.Error.UNAVAILABLE, pb.Error.NO_RESULT)
_MAX_REDIRECT_COUNT = 2
# After this wait for a fresh cluster time, the last estimate is used.
_TIME_REFRESH_TIMEOUT = 1.0
# A larger request is invalid. Above 8 MiB it would also end the stream, with the other calls on it.
_MAX_REQUEST_BYTES = 5 << 20


class AsyncClient:
    """A client for asyncio. Create it in a running event loop, and use one per process and region.

    endpoints holds the host:port client addresses of the nodes of that region; hedging needs two.
    """

    def __init__(self, endpoints: Sequence[str], options: Options = Options()) -> None:
        check_process()
        self._options, self._router, self._retry_budget = options, Router(endpoints, options), Budget()
        self._is_closed = False
        loop = asyncio.get_running_loop()
        self._tasks = [loop.create_task(node.maintain_connection()) for node in self._router.nodes]
        self._tasks.append(loop.create_task(self._router.run_monitor()))
        register_client(self)

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """End all unfinished transactions with an error, and close the connections."""
        self._is_closed = True
        self._router.connection_waiters.wake_all()
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks)
        self._tasks = []  # Their tracebacks refer to the channels.
        grpc_users.discard(self)

    async def create_request_id(self) -> UUID:
        """Return an ID for commit. Store it first to be able to commit again after a crash or a cancellation."""
        node = await self._wait_for_node()
        if isinstance(node, pb.Error):
            raise NotCommittedError(ErrorCode(node.code), node.message, None)
        requested_at = time.monotonic()
        while time.monotonic() < requested_at + _TIME_REFRESH_TIMEOUT:
            connected_nodes = [other for other in self._router.nodes if other.is_connected]
            refreshed_nodes = [other for other in connected_nodes if other.refresh_cluster_time(requested_at)]
            if available_nodes := [other for other in refreshed_nodes if not other.is_unavailable]:
                return _create_request_id(available_nodes[0])
            if refreshed_nodes == connected_nodes:
                break
            await asyncio.sleep(TICK_INTERVAL)
        return _create_request_id(node)

    async def commit(self, transaction: Txn, request_id: UUID | None = None) -> Result:
        """Run transaction, or raise NotCommittedError or OutcomeUnknownError.

        Every error of a write with a request_id is an OutcomeUnknownError, because an
        earlier call with that ID may have had an effect. After a cancellation the outcome is unknown too.
        """
        is_read_only = all(operation.WhichOneof("kind") in ("get", "scan") for operation in transaction.message.operations)
        call = Call(pb.CommitRequest(request_id=str(request_id or "")), is_read_only, may_have_applied=bool(request_id))
        call.request.conditions.extend(transaction.message.conditions)
        call.request.operations.extend(transaction.message.operations)
        try:
            outcome = await self._run_call(call)
        finally:
            for node, attempt in list(call.attempts.items()):
                node.end_attempt(attempt, pb.Error())
        if isinstance(outcome, pb.CommitResponse):
            self._router.call_limiter.waiters.restart_timeouts()
            return convert_response(outcome)
        error_type = OutcomeUnknownError if call.may_have_applied and not is_read_only else NotCommittedError
        raise error_type(ErrorCode(outcome.code), outcome.message, UUID(call.request.request_id) if call.request.request_id else None)

    async def get(self, key: str) -> Row | None:
        """Return key with its value and version, or None if it is absent."""
        result = await self.commit(Txn().get(key))
        value = result.operations[0].value
        return None if value is None else Row(key, value, result.versions[key].before)

    async def put(self, key: str, value: str | bytes) -> int:
        """Set key to value and return its new version."""
        return (await self.commit(Txn().put(key, value))).versions[key].after

    async def delete(self, key: str) -> bool:
        """Remove key and return whether it existed."""
        return (await self.commit(Txn().delete(key))).versions[key].before != 0

    async def scan(self, prefix: str, start_after: str = "", page_size: int = 1000) -> AsyncIterator[Row]:
        """Iterate in key order over the keys that have prefix. Each page is one transaction."""
        has_more = True
        while has_more:
            page = (await self.commit(Txn().scan(prefix, start_after, page_size))).operations[0]
            for row in page.rows:
                start_after = row.key
                yield row
            has_more = page.more

    async def _run_call(self, call: Call) -> pb.CommitResponse | pb.Error:
        if (byte_count := call.request.ByteSize()) > _MAX_REQUEST_BYTES:
            return pb.Error(code=pb.Error.INVALID, message=f"the request has {byte_count} bytes, but its keys and values may have 4 MiB")
        # Without a bound, the timeouts and retries of waiting calls leave the event loop no time to read replies.
        limiter = self._router.call_limiter
        if not await limiter.acquire_slot():
            cause = f"the client has {MAX_IN_FLIGHT_COUNT} other calls in flight, and no result for {limiter.waiters.timeout:g} s"
            return pb.Error(code=pb.Error.OVERLOADED, message=cause)
        try:
            return await self._run_attempts(call)
        finally:
            limiter.release_slot()

    async def _run_attempts(self, call: Call) -> pb.CommitResponse | pb.Error:
        self._retry_budget.add_request()
        self._router.hedge_budget.add_request()
        outcome = await self._run_attempt(call)
        for _ in range(self._options.max_attempts - 1):
            if not isinstance(outcome, pb.Error) or outcome.code not in _RETRYABLE_CODES or self._is_closed or not self._retry_budget.take_token():
                break
            await asyncio.sleep(outcome.retry_after_ms / 1000 + random.uniform(self._options.min_backoff, self._options.max_backoff))
            outcome = await self._run_attempt(call)
        return outcome

    async def _run_attempt(self, call: Call) -> pb.CommitResponse | pb.Error:
        """Return the first response to an attempt, its hedges or its redirections, or else the last error."""
        node = await self._wait_for_node(call.tried_nodes)
        if isinstance(node, pb.Error):
            return node
        call.tried_nodes.clear()
        target: Node | None = node
        while target:
            # A node that starts may report a wrong cluster time. An ID can be replaced while no send of it can have an effect.
            if not call.may_have_applied and abs(target.clock_offset - call.id_clock_offset) > MAX_ID_SKEW:
                call.request.request_id, call.id_clock_offset = str(_create_request_id(target)), target.clock_offset
            target.start_attempt(call)
            outcome = await call.outcomes.get()
            while isinstance(outcome, pb.Error) and (call.attempts or not call.outcomes.empty()):
                outcome = await call.outcomes.get()
            target = self._find_redirection(call) if isinstance(outcome, pb.Error) and outcome.code == pb.Error.UNAVAILABLE else None
        return outcome

    def _find_redirection(self, call: Call) -> Node | None:
        # If nodes refuse this call but admit others, every node may have the same reason.
        if self._is_closed or sum(node.is_usable() for node in call.tried_nodes) > _MAX_REDIRECT_COUNT:
            return None
        return self._router.select_node(node for node in self._router.nodes if node.is_usable() and node not in call.tried_nodes)

    async def _wait_for_node(self, avoided: Sequence[Node] = ()) -> Node | pb.Error:
        while not self._is_closed:
            if node := self._router.select_node(self._router.nodes, avoided):
                return node
            if not await self._router.connection_waiters.add_waiter():
                causes = "".join(f"; {node.connection_error}" for node in self._router.nodes)
                return pb.Error(code=pb.Error.UNAVAILABLE, message=f"no connection within {self._options.attempt_timeout} s{causes}")
        return pb.Error(code=pb.Error.UNAVAILABLE, message="the client is closed")


def _create_request_id(node: Node) -> UUID:
    """Return a version 7 UUID with the cluster time of node."""
    milliseconds = int(1000 * (time.monotonic() + node.clock_offset))
    return UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))
