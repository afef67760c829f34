"""Large requests have their own streams, against scripted nodes."""

import asyncio
import unittest
from collections.abc import AsyncIterator
from unittest import mock

from forestamp import AsyncClient, NotCommittedError, Options, OutcomeUnknownError, Txn
from forestamp.v1 import forestamp_pb2 as pb
from test_retries import WRITE, ScriptedNode

LARGE_WRITE = Txn().put("a", bytes(60 << 10))


class NodeWithoutMemory(ScriptedNode):
    """Stops reading a stream at a large request, until has_memory is set."""

    def __init__(self) -> None:
        super().__init__(pb.Node(name="node", cluster_id="earlier"))
        self.has_memory, self.has_large_request = asyncio.Event(), asyncio.Event()

    async def serve_stream(self, requests: AsyncIterator[pb.CommitStreamRequest], context: object) -> AsyncIterator[pb.CommitStreamResponse]:
        async def delay_requests() -> AsyncIterator[pb.CommitStreamRequest]:
            async for request in requests:
                if request.ByteSize() > 60 << 10:
                    self.has_large_request.set()
                    await self.has_memory.wait()
                yield request

        async for message in super().serve_stream(delay_requests(), context):
            yield message


class LargeCallTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        timeout_patch = mock.patch("forestamp._node._CONNECTION_TIMEOUT", 60)
        timeout_patch.start()
        self.addCleanup(timeout_patch.stop)
        self.node = NodeWithoutMemory()
        await self.node.server.start()
        self.addAsyncCleanup(self.node.server.stop, None)
        self.client = AsyncClient([self.node.address], Options(attempt_timeout=60, max_attempts=1))
        self.addAsyncCleanup(self.client.close)
        await self.client.commit(WRITE)

    async def test_waiting_large_request_delays_no_small_call(self) -> None:
        large_commit = asyncio.create_task(self.client.commit(LARGE_WRITE))
        await self.node.has_large_request.wait()
        self.assertTrue((await asyncio.wait_for(self.client.commit(WRITE), 20)).committed)
        self.node.has_memory.set()
        self.assertTrue((await large_commit).committed)

    async def test_close_ends_a_large_call(self) -> None:
        large_commit = asyncio.create_task(self.client.commit(LARGE_WRITE))
        await self.node.has_large_request.wait()
        await self.client.close()
        with self.assertRaises(OutcomeUnknownError):
            await asyncio.wait_for(large_commit, 20)

    async def test_closed_client_opens_no_stream(self) -> None:
        await self.client.close()
        with self.assertRaisesRegex(NotCommittedError, "closed"):
            await self.client.commit(LARGE_WRITE)
        self.assertIsNone(self.client._large_call_router)

    async def test_small_calls_leave_a_cluster_that_large_calls_have_left(self) -> None:
        self.node.has_memory.set()
        self.node.identity = pb.Node(name="node", cluster_id="later")
        await self.client.commit(LARGE_WRITE)
        await self.client.commit(WRITE)
        self.assertEqual([node.identity.cluster_id for node in self.client._router.nodes], ["later"])
