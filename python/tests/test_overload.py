"""The client's work stays bounded with a busy event loop, many calls or unreachable nodes."""

import asyncio
import socket
import unittest
from collections.abc import AsyncIterator
from unittest import mock

import grpc
from forestamp import AsyncClient, NotCommittedError, Options
from forestamp._call_limiter import CallLimiter
from forestamp._node import Call, Node
from forestamp.v1 import forestamp_pb2 as pb
from test_retries import WRITE, ScriptedNode


class MockStream:
    """Takes two iterations of the event loop for each read or write, and answers a write with two messages."""

    def __init__(self) -> None:
        self.unread_messages: asyncio.Queue[pb.CommitStreamResponse] = asyncio.Queue()

    async def write(self, request: pb.CommitStreamRequest) -> None:
        response = pb.CommitStreamResponse()
        for call in request.calls:
            response.replies.add(tag=call.tag, response=pb.CommitResponse(committed=True))
        for message in (pb.CommitStreamResponse(pong=request.ping), response):
            self.unread_messages.put_nowait(message)
            await asyncio.sleep(0)

    async def __aiter__(self) -> AsyncIterator[pb.CommitStreamResponse]:
        while True:
            message = await self.unread_messages.get()
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            yield message


class OverloadTest(unittest.IsolatedAsyncioTestCase):
    async def test_sender_does_not_outpace_the_receiver(self) -> None:
        node, stream = Node("node:1", False, Options(attempt_timeout=60)), MockStream()
        for work in (node._run_sender(stream), node._run_receiver(stream)):
            self.addCleanup(asyncio.create_task(work).cancel)
        for _ in range(1000):
            node.start_attempt(Call(pb.CommitRequest(), is_read_only=False, may_have_applied=False))
            await asyncio.sleep(0)
            self.assertLess(len(node.attempts), 50)

    async def test_calls_past_the_limit_wait_unsent(self) -> None:
        node = ScriptedNode(pb.Node(name="node"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with mock.patch("forestamp._call_limiter.MAX_IN_FLIGHT_COUNT", 3):
            client = AsyncClient([node.address], Options(attempt_timeout=60))
        async with client:
            commits = asyncio.gather(*(client.commit(WRITE) for _ in range(30)))
            while not commits.done():
                self.assertLessEqual(len(client._router.nodes[0].attempts), 3)
                await asyncio.sleep(0)
            self.assertEqual(len({result.request_id for result in await commits}), 30)

    async def test_call_without_a_slot_is_not_committed(self) -> None:
        node = ScriptedNode(pb.Node(name="node"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with mock.patch("forestamp._call_limiter.MAX_IN_FLIGHT_COUNT", 0):
            async with AsyncClient([node.address], Options(attempt_timeout=0.01)) as client:
                with self.assertRaisesRegex(NotCommittedError, "calls in flight"):
                    await client.commit(WRITE)
        self.assertEqual(node.calls, [])

    async def test_canceled_or_expired_waiter_holds_no_slot(self) -> None:
        for is_granted in (False, True):
            with mock.patch("forestamp._call_limiter.MAX_IN_FLIGHT_COUNT", 0):
                limiter = CallLimiter()
            self.assertFalse(await limiter.acquire_slot(0))
            waiter = asyncio.create_task(limiter.acquire_slot(60))
            await asyncio.sleep(0)
            if is_granted:
                limiter.release_slot()
            waiter.cancel()
            await asyncio.wait([waiter])
            if not is_granted:
                limiter.release_slot()
            self.assertEqual([await limiter.acquire_slot(0) for _ in range(2)], [True, False])

    async def test_one_channel_reconnects_after_refusals(self) -> None:
        reservation = socket.socket()
        self.addCleanup(reservation.close)
        reservation.bind(("127.0.0.1", 0))
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        address = f"127.0.0.1:{reservation.getsockname()[1]}"
        with (
            mock.patch("forestamp._node._CONNECTION_TIMEOUT", 600),
            mock.patch("grpc.aio.insecure_channel", wraps=grpc.aio.insecure_channel) as create_channel,
        ):
            async with AsyncClient([address], Options(attempt_timeout=60, max_attempts=1)) as client:
                (endpoint,) = client._router.nodes
                for _ in range(3):
                    endpoint.connection_error = ""
                    while not endpoint.connection_error:
                        await asyncio.sleep(0.01)
                node = ScriptedNode(pb.Node(name="node"))
                node.server.add_insecure_port(address)
                await node.server.start()
                self.addAsyncCleanup(node.server.stop, None)
                await client.commit(WRITE)
        self.assertEqual(create_channel.call_count, 1)
