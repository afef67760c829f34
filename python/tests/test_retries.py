"""The rules for retries and hedges, against scripted nodes."""

import asyncio
import time
import unittest
from collections.abc import AsyncIterator, Sequence
from typing import cast
from unittest import mock
from uuid import UUID

import grpc
from forestamp import AsyncClient, NotCommittedError, Options, OutcomeUnknownError, Txn
from forestamp._cluster_selection import ClusterSelection
from forestamp._node import Node
from forestamp.v1 import forestamp_pb2 as pb

CLUSTER_TIME = 1_500_000_000
REFUSAL = pb.Error(code=pb.Error.OVERLOADED, outcome=pb.Error.NOT_COMMITTED)
NO_RESULT = pb.Error(code=pb.Error.NO_RESULT, outcome=pb.Error.UNKNOWN)
WRITE = Txn().delete("a")


class ScriptedNode:
    """Answers calls with errors, in order, and then with responses. It reads nothing unless is_running is set."""

    def __init__(self, identity: pb.Node) -> None:
        self.identity, self.is_running, self.has_stream, self.is_unavailable = identity, asyncio.Event(), asyncio.Event(), False
        self.errors: list[pb.Error] = []
        self.calls: list[pb.Call] = []
        self.cluster_time = CLUSTER_TIME
        self.is_running.set()
        handler = grpc.stream_stream_rpc_method_handler(self.serve_stream, pb.CommitStreamRequest.FromString, pb.CommitStreamResponse.SerializeToString)
        self.server = grpc.aio.server(
            handlers=[grpc.method_handlers_generic_handler("forestamp.v1.Forestamp", {"CommitStream": handler})], options=[("grpc.http2.bdp_probe", 0)]
        )
        self.address = f"127.0.0.1:{self.server.add_insecure_port('127.0.0.1:0')}"

    async def serve_stream(self, requests: AsyncIterator[pb.CommitStreamRequest], _: object) -> AsyncIterator[pb.CommitStreamResponse]:
        yield pb.CommitStreamResponse(node=self.identity, cluster_time_us=CLUSTER_TIME * 10**6)
        async for request in requests:
            await self.is_running.wait()
            message = pb.CommitStreamResponse(pong=request.ping, cluster_time_us=self.cluster_time * 10**6, unavailable=self.is_unavailable)
            for call in request.calls:
                self.calls.append(call)
                if self.is_unavailable:
                    message.replies.add(tag=call.tag, error=pb.Error(code=pb.Error.UNAVAILABLE, outcome=pb.Error.NOT_COMMITTED, retry_after_ms=10**6))
                elif self.errors:
                    message.replies.add(tag=call.tag, error=self.errors.pop(0))
                else:
                    message.replies.add(tag=call.tag, response=pb.CommitResponse(request_id=call.request.request_id, committed=True))
            yield message
            self.has_stream.set()


class RetryTest(unittest.IsolatedAsyncioTestCase):
    async def start_client(
        self, local_count: int, fallback_count: int = 0, max_attempts: int = 1, attempt_timeout: float = 60
    ) -> tuple[AsyncClient, list[ScriptedNode]]:
        nodes = [ScriptedNode(pb.Node(name=str(index), standby_name=str((index + 1) % local_count))) for index in range(local_count)]
        nodes += [ScriptedNode(pb.Node(name="fallback", region="remote")) for _ in range(fallback_count)]
        for node in nodes:
            await node.server.start()
            self.addAsyncCleanup(node.server.stop, None)
        addresses = [node.address for node in nodes]
        client = AsyncClient(addresses[:local_count], Options(fallback_endpoints=addresses, max_attempts=max_attempts, attempt_timeout=attempt_timeout))
        self.addAsyncCleanup(client.close)
        for node in nodes:
            await node.has_stream.wait()
        return client, nodes

    async def test_retry_keeps_the_id_and_waits_as_told(self) -> None:
        client, (node,) = await self.start_client(1, max_attempts=3)
        node.errors = [pb.Error(code=pb.Error.OVERLOADED, outcome=pb.Error.NOT_COMMITTED, retry_after_ms=600), NO_RESULT]
        started_at = time.monotonic()
        result = await client.commit(WRITE)
        self.assertGreater(time.monotonic() - started_at, 0.6)
        self.assertEqual([UUID(call.request.request_id) for call in node.calls], [result.request_id] * 3)
        self.assertEqual(result.request_id.version, 7)
        self.assertAlmostEqual((result.request_id.int >> 80) / 1000, CLUSTER_TIME, delta=60)

    async def test_time_of_an_unavailable_node_does_not_replace_a_confirmed_one(self) -> None:
        client, (node,) = await self.start_client(1)
        node.is_unavailable, node.cluster_time = True, CLUSTER_TIME + 240 * 3600
        with self.assertRaises(NotCommittedError):
            await client.commit(WRITE)
        node.is_unavailable, node.cluster_time = False, CLUSTER_TIME
        result = await client.commit(WRITE)
        self.assertAlmostEqual((result.request_id.int >> 80) / 1000, CLUSTER_TIME, delta=60)

    async def test_empty_request_id_is_replaced_by_one_for_all_attempts(self) -> None:
        client, (node,) = await self.start_client(1, max_attempts=2)
        node.errors = [NO_RESULT]
        result = await client.commit(WRITE, cast(UUID, ""))
        self.assertEqual([call.request.request_id for call in node.calls], [str(result.request_id)] * 2)

    async def test_expired_id_is_replaced_only_if_no_send_had_an_effect(self) -> None:
        client, (node,) = await self.start_client(1, max_attempts=3)
        not_attempted = pb.Error(code=pb.Error.EXPIRED, outcome=pb.Error.UNKNOWN, not_attempted=True)
        node.errors = [not_attempted]
        result = await client.commit(WRITE)
        self.assertNotEqual(str(result.request_id), node.calls[0].request.request_id)
        for request_id, errors in (
            (None, [NO_RESULT, not_attempted]),
            (None, [pb.Error(code=pb.Error.EXPIRED, outcome=pb.Error.UNKNOWN)]),
            (result.request_id, [not_attempted]),
        ):
            node.errors = errors
            with self.assertRaises(OutcomeUnknownError):
                await client.commit(WRITE, request_id)

    async def test_idle_client_asks_for_the_time_of_a_new_id(self) -> None:
        client, (node,) = await self.start_client(1)
        await client.commit(WRITE)
        node.cluster_time += 3600
        with mock.patch("forestamp._async_client._TIME_REFRESH_TIMEOUT", 60), mock.patch("forestamp._node._BUSY_PING_INTERVAL", 0):
            await client.create_request_id()  # A pong with the earlier time may be in transit.
            self.assertAlmostEqual(((await client.create_request_id()).int >> 80) / 1000, node.cluster_time, delta=60)

    async def test_new_id_ignores_the_clock_of_a_starting_node(self) -> None:
        client, (node,) = await self.start_client(1)
        await client.commit(WRITE)
        with mock.patch.object(Node, "_handle_message"):
            client._router.nodes[0].is_offset_confirmed, client._router.nodes[0].is_unavailable = False, True
            with self.assertRaisesRegex(NotCommittedError, "knows the cluster time"):
                await client.create_request_id()

    async def test_delayed_message_does_not_move_the_cluster_time_back(self) -> None:
        node = Node("node:1", False, Options(), ClusterSelection())
        node._handle_message(pb.CommitStreamResponse(node=pb.Node(), cluster_time_us=CLUSTER_TIME * 10**6), 0)
        for is_pong in (False, True):
            node._handle_message(pb.CommitStreamResponse(pong=is_pong, cluster_time_us=(CLUSTER_TIME + 1) * 10**6), 3600)
            self.assertEqual(node.clock_offset, CLUSTER_TIME)

    async def test_outcome_covers_all_attempts(self) -> None:
        client, (node,) = await self.start_client(1, max_attempts=2)
        for transaction, request_id, errors, expected in (
            (WRITE, None, [REFUSAL, REFUSAL], NotCommittedError),
            (WRITE, None, [NO_RESULT, REFUSAL], OutcomeUnknownError),
            (WRITE, None, [pb.Error(code=pb.Error.OVERLOADED), REFUSAL], OutcomeUnknownError),
            (WRITE, None, [pb.Error(code=pb.Error.INVALID, outcome=pb.Error.NOT_COMMITTED)], NotCommittedError),
            (WRITE, await client.create_request_id(), [REFUSAL, REFUSAL], OutcomeUnknownError),
            (Txn().get("a"), None, [NO_RESULT, NO_RESULT], NotCommittedError),
        ):
            node.errors = errors
            with self.assertRaises(expected):
                await client.commit(transaction, request_id)
            self.assertEqual(node.errors, [])

    @mock.patch("forestamp._node._MIN_LATE_DELAY", 3600)  # A delayed thread would make the client avoid the node before its pause.
    async def test_calls_of_a_paused_node_are_hedged_to_its_standby(self) -> None:
        client, (paused, standby) = await self.start_client(2)
        standby.is_unavailable = True
        while not any(node.is_unavailable for node in client._router.nodes):
            await client.commit(WRITE)
        paused.is_running.clear()
        standby.is_unavailable = False
        result = await client.commit(WRITE)
        self.assertEqual((standby.calls[-1].hedge, standby.calls[-1].request.request_id), (True, str(result.request_id)))

    async def test_added_node_gets_calls_and_removed_one_is_dropped(self) -> None:
        added, removed = ScriptedNode(pb.Node(name="added")), ScriptedNode(pb.Node(name="removed"))
        listed = ScriptedNode(pb.Node(name="listed", added_addresses=[added.address], removed_addresses=[removed.address]))
        for node in (added, removed, listed):
            await node.server.start()
            self.addAsyncCleanup(node.server.stop, None)
        client = AsyncClient([listed.address, removed.address])
        self.addAsyncCleanup(client.close)
        await removed.has_stream.wait()
        await removed.server.stop(None)
        while not added.calls or len(client._router.nodes) > 2:
            await client.commit(WRITE)
        self.assertCountEqual([node.address for node in client._router.nodes], [listed.address, added.address])

    async def test_client_follows_a_migration_after_the_removal_of_a_listed_node(self) -> None:
        removed = ScriptedNode(pb.Node(name="removed", cluster_id="old"))
        old = ScriptedNode(pb.Node(name="listed", cluster_id="old", removed_addresses=[removed.address]))
        for node in (removed, old):
            await node.server.start()
            self.addAsyncCleanup(node.server.stop, None)
        client = AsyncClient([old.address, removed.address])
        self.addAsyncCleanup(client.close)
        while not all(node.is_connected for node in client._router.nodes):
            await client.commit(WRITE)
        client._router._cluster.record_id(old.address, "new")
        self.assertTrue(client._router._cluster.accepts_id("new", is_unavailable=False))

    @mock.patch.multiple("forestamp._node", _MAX_STAMP_DELAY=3600, _MIN_LATE_DELAY=3600)  # A delayed thread would also move calls to the fallback.
    async def test_fallback_serves_only_while_the_region_is_unavailable(self) -> None:
        client, (first, second, fallback) = await self.start_client(2, fallback_count=1)
        first.is_unavailable = True
        for _ in range(30):
            await client.commit(WRITE)
            await asyncio.sleep(0.01)
        self.assertEqual(fallback.calls, [])
        self.assertLessEqual(len(first.calls), 1)
        second.is_unavailable = True
        await client.commit(WRITE)
        self.assertEqual(len(fallback.calls), 1)
        first.is_unavailable, first.calls, deadline = False, [], time.monotonic() + 60
        while not first.calls:
            self.assertLess(time.monotonic(), deadline)
            await client.commit(WRITE)

    async def test_attempts_that_timed_out_are_not_sent(self) -> None:
        client, (node,) = await self.start_client(1, attempt_timeout=1)
        marker = Txn().get("a").put("b", bytes(100_000))  # It uses the stream of the puts.
        while not node.calls:
            await asyncio.gather(client.commit(marker), return_exceptions=True)
        marker.get("last")
        node.is_running.clear()
        errors = await asyncio.gather(*(client.put("a", bytes(100_000)) for _ in range(200)), return_exceptions=True)
        unknown_ids = {str(error.request_id) for error in errors if isinstance(error, OutcomeUnknownError)}
        self.assertLess(len(unknown_ids), 100)
        node.is_running.set()
        while not any(call.request.operations[-1].HasField("get") for call in node.calls):
            await asyncio.gather(client.commit(marker), return_exceptions=True)
        self.assertLessEqual({call.request.request_id for call in node.calls if call.request.operations[0].HasField("put")}, unknown_ids)

    async def test_close_leaves_a_sent_write_unknown(self) -> None:
        client, (node,) = await self.start_client(1, max_attempts=5)
        node.is_running.clear()
        commit = asyncio.create_task(client.commit(WRITE))
        while not any(attempt.is_sent for attempt in client._router.nodes[0].attempts.values()):
            await asyncio.sleep(0.01)
        await client.close()
        with self.assertRaises(OutcomeUnknownError):
            await commit
        with self.assertRaisesRegex(NotCommittedError, "closed"):
            await client.commit(WRITE)

    async def test_unreachable_node_is_named(self) -> None:
        _, (node,) = await self.start_client(1)
        await node.server.stop(None)
        async with AsyncClient([node.address], Options(attempt_timeout=0.2, max_attempts=1)) as client:
            with self.assertRaisesRegex(NotCommittedError, node.address):
                await client.commit(WRITE)

    async def test_invalid_arguments(self) -> None:
        invalid_endpoints: list[Sequence[str]] = [[], ["localhost"], "localhost:7400"]
        for endpoints in invalid_endpoints:
            with self.assertRaises(ValueError):
                AsyncClient(endpoints)
        with self.assertRaisesRegex(ValueError, "min_backoff"):
            Options(min_backoff=1)
