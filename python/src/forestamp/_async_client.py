from __future__ import annotations

import asyncio
import random
import secrets
import time
from collections.abc import AsyncGenerator, AsyncIterator, Callable, Iterable, Sequence
from datetime import datetime
from uuid import UUID

from ._fork import check_process, grpc_users, register_client
from ._node import MAX_ID_SKEW, Call, Node
from ._options import Options
from ._result import ErrorCode, NotCommittedError, OutcomeUnknownError, Result, Row, convert_response
from ._router import TICK_INTERVAL, Budget, Router
from ._txn import Txn, check_key, list_keys
from ._update import build_update, draw_conflict_delay
from ._waiters import MAX_IN_FLIGHT_COUNT
from ._watch import WatchBatch, WatchError, create_watch_request, stream_batches
from .v1 import forestamp_pb2 as pb

_RETRYABLE_CODES = (pb.Error.OVERLOADED, pb.Error.UNAVAILABLE, pb.Error.NO_RESULT)
_MAX_REDIRECT_COUNT = 2
# After this wait for a fresh cluster time, the last estimate is used.
_TIME_REFRESH_TIMEOUT = 1.0
# A larger request is invalid. Above 8 MiB it would also end the stream, with the other calls on it.
_MAX_REQUEST_BYTES = 5 << 20
# A stream is ordered, so a request delays all later ones while it is sent or waits for the node's memory.
# Those from this size have their own streams. A batch of the others is within the size that a node receives without waiting.
_MIN_LARGE_REQUEST_BYTES = 60 << 10


class AsyncClient:
    """A client for asyncio. Create it in a running event loop, and use one per process and region.

    endpoints holds the host:port client addresses of the nodes of that region; hedging needs two.
    The client also uses the nodes of groups that are added to the cluster, and drops those of removed ones.
    """

    def __init__(self, endpoints: Sequence[str], options: Options = Options()) -> None:
        check_process()
        self._options, self._router, self._retry_budget = options, Router(list(endpoints), options), Budget()
        self._large_call_router: Router | None = None
        self._is_closed = False
        self._closing: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._watches: set[AsyncGenerator[WatchBatch, None]] = set()
        self._router.start_tasks()
        register_client(self)

    async def __aenter__(self) -> AsyncClient:
        return self

    async def __aexit__(self, *exception: object) -> None:
        await self.close()

    async def close(self) -> None:
        """End all unfinished transactions and watches with an error, and close the connections."""
        self._is_closed = True
        if not self._closing.done():
            self._closing.set_result(None)
        routers = [router for router in (self._router, self._large_call_router) if router]
        for router in routers:
            router.connection_waiters.wake_all()
        for batches in list(self._watches):
            if not batches.ag_running:  # _closing ends a running one.
                await batches.aclose()
        await asyncio.gather(*(router.stop_tasks() for router in routers))
        grpc_users.discard(self)

    async def create_request_id(self) -> UUID:
        """Return an ID for commit. Store it first to be able to commit again after a crash or a cancellation."""
        node = await self._wait_for_node(self._router)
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
        if confirmed_nodes := [other for other in self._router.nodes if other.is_connected and other.is_offset_confirmed]:
            return _create_request_id(confirmed_nodes[0])
        raise NotCommittedError(ErrorCode.UNAVAILABLE, "no connected node knows the cluster time yet", None)

    async def commit(self, transaction: Txn, request_id: UUID | None = None) -> Result:
        """Run transaction, or raise NotCommittedError or OutcomeUnknownError.

        Every error of a write with a request_id is an OutcomeUnknownError, because an
        earlier call with that ID may have had an effect. After a cancellation the outcome is unknown too.
        """
        is_read_only = all(operation.WhichOneof("kind") in ("get", "scan") for operation in transaction.message.operations)
        call = Call(pb.CommitRequest(request_id=str(request_id or "")), is_read_only, may_have_applied=bool(request_id))
        call.request.conditions.extend(transaction.message.conditions)
        call.request.operations.extend(transaction.message.operations)
        if transaction.message.HasField("snapshot"):
            call.request.snapshot.CopyFrom(transaction.message.snapshot)
            call.request.snapshot.SetInParent()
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
        return (await self.get_many([key]))[0]

    async def get_many(self, keys: Iterable[str]) -> list[Row | None]:
        """Return the result of get for each of keys, as of one state."""
        keys, transaction = list_keys(keys), Txn()
        for key in keys:
            transaction.get(key)
        result = await self.commit(transaction)
        if result.failure:
            raise NotCommittedError(ErrorCode.INVALID, f"get {result.failure.index} failed with {result.failure.reason.name}", result.request_id)
        return [None if output.value is None else Row(key, output.value, result.versions[key].before) for key, output in zip(keys, result.operations)]

    async def update(self, keys: Iterable[str], modify: Callable[[list[Row | None], Txn], object]) -> Result:
        """Read keys, let modify append to a transaction that requires their versions, and commit it.

        All steps are repeated while one of the keys changes in between, so modify must have no other effect. Its exception
        ends the call without a write. After an OutcomeUnknownError, commit the last transaction that modify got with that request_id.
        """
        keys = list_keys(keys)
        while True:
            result = await self.commit(build_update(keys, await self.get_many(keys), modify))
            if (delay := draw_conflict_delay(result, len(keys), self._options)) is None:
                return result
            await asyncio.sleep(delay)

    async def put(self, key: str, value: str | bytes) -> int:
        """Set key to value and return its new version."""
        return (await self.commit(Txn().put(check_key(key), value))).versions[key].after

    async def delete(self, key: str) -> bool:
        """Remove key and return whether it existed."""
        return (await self.commit(Txn().delete(check_key(key)))).versions[key].before != 0

    async def scan(
        self, prefix: str, start_after: str = "", page_size: int = 1000, *, end_before: str = "", reverse: bool = False, keys_only: bool = False
    ) -> AsyncIterator[Row]:
        """Iterate over all rows that Txn.scan selects. Each page is one transaction."""
        has_more = True
        while has_more:
            transaction = Txn().scan(prefix, start_after, page_size, end_before=end_before, reverse=reverse, keys_only=keys_only)
            page = (await self.commit(transaction)).operations[0]
            for row in page.rows:
                start_after, end_before = (start_after, row.key) if reverse else (row.key, end_before)
                yield row
            has_more = page.more

    def watch(
        self, after: str | datetime | None = None, key_patterns: Sequence[str] = (), split_index: int = 0, split_count: int = 0
    ) -> AsyncGenerator[WatchBatch, None]:
        """Yield each committed write once, whole and in position order, from after a token or a time, or from up to a second before this call.

        A transaction that writes a key of key_patterns, such as "{*}/balance", is selected, if it is in part split_index of split_count.
        It resumes on another node after any failure that may pass, and warns of that through the logger "forestamp".
        Otherwise it raises WatchError, or its subclass TokenExpiredError.
        """

        def list_nodes() -> list[Node]:
            if self._is_closed:
                raise WatchError("the client is closed")
            if self._router.is_certificate_refused():
                raise WatchError(f"the certificate is refused{self._router.describe_connections()}")
            return self._router.list_watch_nodes()

        async def iterate_until_closed(batches: AsyncGenerator[WatchBatch, None]) -> AsyncGenerator[WatchBatch, None]:
            self._watches.add(batches)
            try:
                async for batch in batches:
                    yield batch
                raise WatchError("the client is closed")
            finally:
                self._watches.discard(batches)
                await batches.aclose()

        request = create_watch_request(after, key_patterns, split_index, split_count)
        return iterate_until_closed(stream_batches(request, time.monotonic(), list_nodes, self._router.describe_connections, self._options.credentials, self._closing))

    async def _run_call(self, call: Call) -> pb.CommitResponse | pb.Error:
        if (byte_count := call.request.ByteSize()) > _MAX_REQUEST_BYTES:
            return pb.Error(code=pb.Error.INVALID, message=f"the request has {byte_count} bytes, but its keys and values may have 4 MiB")
        # Without a bound, the timeouts and retries of waiting calls leave the event loop no time to read replies.
        limiter = self._router.call_limiter
        if not await limiter.acquire_slot():
            cause = f"the client has {MAX_IN_FLIGHT_COUNT} other calls in flight, and no result for {limiter.waiters.timeout:g} s"
            return pb.Error(code=pb.Error.OVERLOADED, message=cause)
        try:
            return await self._run_attempts(self._select_router(byte_count), call)
        finally:
            limiter.release_slot()

    def _select_router(self, request_bytes: int) -> Router:
        if request_bytes < _MIN_LARGE_REQUEST_BYTES or self._is_closed:
            return self._router
        if not self._large_call_router:
            self._large_call_router = self._router.create_copy()
            self._large_call_router.start_tasks()
        return self._large_call_router

    async def _run_attempts(self, router: Router, call: Call) -> pb.CommitResponse | pb.Error:
        self._retry_budget.add_request()
        router.hedge_budget.add_request()
        outcome = await self._run_attempt(router, call)
        for _ in range(self._options.max_attempts - 1):
            if not isinstance(outcome, pb.Error) or outcome.code not in _RETRYABLE_CODES or self._is_closed or not self._retry_budget.take_token():
                break
            await asyncio.sleep(outcome.retry_after_ms / 1000 + random.uniform(self._options.min_backoff, self._options.max_backoff))
            outcome = await self._run_attempt(router, call)
        return outcome

    async def _run_attempt(self, router: Router, call: Call) -> pb.CommitResponse | pb.Error:
        """Return the first response to an attempt, its hedges or its redirections, or else the last error."""
        node = await self._wait_for_node(router, call.tried_nodes)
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
            target = self._find_redirection(router, call) if isinstance(outcome, pb.Error) and outcome.code == pb.Error.UNAVAILABLE else None
        return outcome

    def _find_redirection(self, router: Router, call: Call) -> Node | None:
        # If nodes refuse this call but admit others, every node may have the same reason.
        if self._is_closed or sum(node.is_usable() for node in call.tried_nodes) > _MAX_REDIRECT_COUNT:
            return None
        return router.select_node(node for node in router.nodes if node.is_usable() and node not in call.tried_nodes)

    async def _wait_for_node(self, router: Router, avoided: Sequence[Node] = ()) -> Node | pb.Error:
        while not self._is_closed:
            if node := router.select_node(router.nodes, avoided):
                return node
            if not await router.connection_waiters.add_waiter():
                causes = router.describe_connections()
                return pb.Error(code=pb.Error.UNAVAILABLE, message=f"no connection within {self._options.attempt_timeout} s{causes}")
        return pb.Error(code=pb.Error.UNAVAILABLE, message="the client is closed")


def _create_request_id(node: Node) -> UUID:
    """Return a version 7 UUID with the cluster time of node."""
    milliseconds = int(1000 * (time.monotonic() + node.clock_offset))
    return UUID(int=milliseconds << 80 | 7 << 76 | secrets.randbits(12) << 64 | 2 << 62 | secrets.randbits(62))
