"""A client stays in one cluster, against scripted nodes."""

import asyncio
import socket
import time
import unittest
from collections.abc import AsyncIterator

from forestamp import AsyncClient, NotCommittedError, Options, OutcomeUnknownError
from forestamp.v1 import forestamp_pb2 as pb
from test_retries import WRITE, ScriptedNode


class MovingNode(ScriptedNode):
    """Ends its streams when its cluster ID changes."""

    stream_count = 0

    async def serve_stream(self, requests: AsyncIterator[pb.CommitStreamRequest], context: object) -> AsyncIterator[pb.CommitStreamResponse]:
        self.stream_count, cluster_id = self.stream_count + 1, self.identity.cluster_id
        async for message in super().serve_stream(requests, context):
            if cluster_id != self.identity.cluster_id:
                return
            yield message

    async def wait_for_streams(self, new_count: int) -> None:
        expected_count = self.stream_count + new_count
        for _ in range(3000):
            if self.stream_count >= expected_count:
                return
            await asyncio.sleep(0.01)
        raise TimeoutError(f"stream_count is {self.stream_count}, expected {expected_count}")


class UninitializedNode(ScriptedNode):
    """Reports that it is unavailable, but has joined another cluster when a call arrives."""

    async def serve_stream(self, requests: AsyncIterator[pb.CommitStreamRequest], context: object) -> AsyncIterator[pb.CommitStreamResponse]:
        async for message in super().serve_stream(requests, context):
            message.unavailable = not message.replies
            yield message


class ClusterSelectionTest(unittest.IsolatedAsyncioTestCase):
    async def start_client(self, cluster_ids: list[str], options: Options) -> tuple[AsyncClient, list[MovingNode]]:
        nodes = [MovingNode(pb.Node(name=str(index), cluster_id=cluster_id)) for index, cluster_id in enumerate(cluster_ids)]
        for node in nodes:
            await node.server.start()
            self.addAsyncCleanup(node.server.stop, None)
        client = AsyncClient([node.address for node in nodes], options)
        self.addAsyncCleanup(client.close)
        return client, nodes

    async def test_cluster_changes_only_once_all_addresses_have(self) -> None:
        client, (own, moved) = await self.start_client(["earlier", "earlier"], Options(attempt_timeout=60))
        await own.has_stream.wait()
        await client.commit(WRITE)
        moved.identity.cluster_id = "later"
        await moved.wait_for_streams(2)
        moved.calls.clear()
        for _ in range(40):
            await client.commit(WRITE)
        self.assertEqual(moved.calls, [])
        own.identity.cluster_id = "later"
        await own.wait_for_streams(1)
        self.assertTrue((await client.commit(WRITE)).committed)

    async def move_one_of_two_addresses(self, is_frozen: bool, source_id: str) -> AsyncClient:
        """Return a client of which one address leads to a cluster that was restored from source_id, and the other has stopped answering."""
        client, (moved, dropped) = await self.start_client(["old", "old"], Options(attempt_timeout=0.5, max_attempts=1))
        moved.identity.frozen = dropped.identity.frozen = is_frozen  # No stream has started yet.
        await asyncio.gather(moved.has_stream.wait(), dropped.has_stream.wait())
        while not await self.try_commit(client):
            pass
        moved.identity = pb.Node(name="0", cluster_id="new", source_cluster_id=source_id)
        stream_count = moved.stream_count
        while moved.stream_count < stream_count + 2:
            await self.try_commit(client)
        await dropped.server.stop(None)
        return client

    async def try_commit(self, client: AsyncClient) -> bool:
        try:
            return (await client.commit(WRITE)).committed
        except (NotCommittedError, OutcomeUnknownError):
            return False

    async def test_client_follows_a_migration_past_an_unreachable_address(self) -> None:
        client, deadline = await self.move_one_of_two_addresses(is_frozen=True, source_id="old"), time.monotonic() + 30
        while not await self.try_commit(client):
            self.assertLess(time.monotonic(), deadline)

    async def test_unreachable_address_holds_the_client_without_a_migration(self) -> None:
        clients = await asyncio.gather(self.move_one_of_two_addresses(False, "old"), self.move_one_of_two_addresses(True, "other"))
        for _ in range(4):
            self.assertEqual(await asyncio.gather(*map(self.try_commit, clients)), [False, False])

    async def test_new_client_refuses_addresses_of_two_clusters(self) -> None:
        client, nodes = await self.start_client(["first", "second"], Options(attempt_timeout=0.2, max_attempts=1))
        await asyncio.gather(*(node.wait_for_streams(3) for node in nodes))
        with self.assertRaisesRegex(NotCommittedError, "last led to cluster second"):
            await client.commit(WRITE)

    async def test_blocked_event_loop_does_not_end_the_wait_for_all_addresses(self) -> None:
        node = MovingNode(pb.Node(name="0", cluster_id="first"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with socket.create_server(("127.0.0.1", 0)) as silent:
            async with AsyncClient([node.address, f"127.0.0.1:{silent.getsockname()[1]}"], Options(attempt_timeout=60)) as client:
                time.sleep(0.3)
                started_at = time.monotonic()
                await client.commit(WRITE)
                self.assertGreater(time.monotonic() - started_at, 0.2)

    async def test_first_call_through_a_fallback_waits_for_the_other_fallbacks(self) -> None:
        node = MovingNode(pb.Node(name="0", cluster_id="first"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with socket.create_server(("127.0.0.1", 0)) as silent, socket.socket() as refusing:
            refusing.bind(("127.0.0.1", 0))
            options = Options(attempt_timeout=60, fallback_endpoints=[node.address, f"127.0.0.1:{silent.getsockname()[1]}"])
            started_at = time.monotonic()
            async with AsyncClient([f"127.0.0.1:{refusing.getsockname()[1]}"], options) as client:
                await client.commit(WRITE)
                self.assertGreater(time.monotonic() - started_at, 1.2)  # Four round trips to a distant region.

    async def test_client_of_a_cluster_sends_no_call_to_an_uninitialized_node(self) -> None:
        own, uninitialized = ScriptedNode(pb.Node(name="0", cluster_id="first")), UninitializedNode(pb.Node(name="1"))
        for node in (own, uninitialized):
            await node.server.start()
            self.addAsyncCleanup(node.server.stop, None)
        async with AsyncClient([own.address, uninitialized.address], Options(max_attempts=2)) as client:
            await own.has_stream.wait()
            await client.commit(WRITE)
            await own.server.stop(None)
            with self.assertRaisesRegex((NotCommittedError, OutcomeUnknownError), "no connection within"):
                await client.commit(WRITE)
        self.assertEqual(uninitialized.calls, [])

    async def test_unavailable_local_node_does_not_end_the_wait_for_the_fallbacks(self) -> None:
        node = UninitializedNode(pb.Node(name="0"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with socket.create_server(("127.0.0.1", 0)) as silent:
            started_at = time.monotonic()
            async with AsyncClient([node.address], Options(attempt_timeout=60, fallback_endpoints=[f"127.0.0.1:{silent.getsockname()[1]}"])) as client:
                await client.commit(WRITE)
                self.assertGreater(time.monotonic() - started_at, 1.2)
