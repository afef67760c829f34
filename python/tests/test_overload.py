"""The client's work stays bounded with a busy event loop or many calls."""

import asyncio
import threading
import time
import unittest
from collections.abc import AsyncIterator, Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import cast
from unittest import mock
from uuid import uuid4

import grpc
from forestamp import AsyncClient, NotCommittedError, Options
from forestamp._node import Call
from forestamp._router import Router
from forestamp._stream import Stream
from forestamp._waiters import CallLimiter
from forestamp.v1 import forestamp_pb2 as pb
from test_connection import reserve_address
from test_retries import WRITE, ScriptedNode


class MockStream:
    """Takes two iterations of the event loop for each write, and answers a write with two messages."""

    def __init__(self) -> None:
        self.unread_messages: asyncio.Queue[pb.CommitStreamResponse] = asyncio.Queue()
        self.is_replying = True

    async def write_request(self, request: pb.CommitStreamRequest) -> None:
        response = pb.CommitStreamResponse()
        for call in request.calls if self.is_replying else ():
            response.replies.add(tag=call.tag, response=pb.CommitResponse(committed=True))
        for message in (pb.CommitStreamResponse(pong=request.ping), response):
            await asyncio.sleep(0)
            self.unread_messages.put_nowait(message)

    async def __aiter__(self) -> AsyncIterator[pb.CommitStreamResponse]:
        while True:
            yield await self.unread_messages.get()


class BusyLoopTest(unittest.IsolatedAsyncioTestCase):
    """The clock advances only in block_loop."""

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.now = time.monotonic()
        clock_patch = mock.patch("time.monotonic", lambda: self.now)
        clock_patch.start()
        self.addCleanup(clock_patch.stop)
        router, self.stream = Router(["node:1"], Options()), MockStream()
        (self.node,) = router.nodes
        self.node._handle_message(pb.CommitStreamResponse(), self.now)
        stream = cast(Stream, self.stream)
        for work in (self.node._run_sender(stream), self.node._run_receiver(stream), router.run_monitor()):
            self.addCleanup(asyncio.create_task(work).cancel)

    async def block_loop(self, duration: float, iteration_count: int = 1) -> None:
        for _ in range(iteration_count):
            self.now += duration
            await asyncio.sleep(0)

    def start_call(self) -> Call:
        call = Call(pb.CommitRequest(), is_read_only=False, may_have_applied=False)
        self.node.start_attempt(call)
        call.attempts[self.node].started_at = self.now  # Its default_factory is the real clock.
        return call

    async def test_unread_reply_does_not_time_out(self) -> None:
        self.stream.is_replying, expected = False, pb.CommitResponse(committed=True)
        for iteration_count in range(10, 15):  # The loop blocks at each phase of the monitor's tick.
            attempt = self.start_call().attempts[self.node]
            await self.block_loop(0.01, iteration_count)
            message = pb.CommitStreamResponse(replies=[pb.Reply(tag=attempt.tag, response=expected)])
            asyncio.get_running_loop().call_soon(self.stream.unread_messages.put_nowait, message)
            await self.block_loop(10, 10)
            self.assertEqual(attempt.call.outcomes.get_nowait(), expected)

    async def test_blocked_loop_does_not_refuse_an_unsent_call(self) -> None:
        calls = []
        for _ in range(30):
            calls.append(self.start_call())
            await self.block_loop(10)
        await self.block_loop(10, 30)
        for call in calls:
            self.assertEqual(call.outcomes.get_nowait(), pb.CommitResponse(committed=True))

    async def test_call_behind_a_blocked_write_is_refused(self) -> None:
        is_accepted = asyncio.Event()
        with mock.patch.object(self.stream, "write_request", lambda _: is_accepted.wait()):
            self.start_call()
            await self.block_loop(0.01, 10)
            call = self.start_call()
            await self.block_loop(0.01, 150)
            is_accepted.set()
        await self.block_loop(0.01, 10)
        self.assertEqual(call.outcomes.get_nowait(), pb.Error(code=pb.Error.OVERLOADED, message="node:1 did not accept the request within half of attempt_timeout"))

    async def test_other_messages_do_not_prevent_a_timeout(self) -> None:
        self.stream.is_replying = False
        call = self.start_call()
        for _ in range(300):
            self.node._handle_message(pb.CommitStreamResponse(), self.now)
            await self.block_loop(0.01)
        self.assertEqual(call.outcomes.get_nowait(), pb.Error(code=pb.Error.NO_RESULT, message="no reply from node:1 within 2.0 s"))


class OverloadTest(unittest.IsolatedAsyncioTestCase):
    async def test_busy_loop_reads_many_messages_per_iteration(self) -> None:
        message_count, is_answered = 500, threading.Event()

        def serve_stream(requests: Iterator[pb.CommitStreamRequest], _: object) -> Iterator[pb.CommitStreamResponse]:
            yield pb.CommitStreamResponse()
            for request in requests:
                yield pb.CommitStreamResponse(pong=request.ping)
                for call in request.calls:
                    yield from [pb.CommitStreamResponse()] * message_count
                    is_answered.set()
                    response = pb.CommitResponse(request_id=call.request.request_id, committed=True)
                    yield pb.CommitStreamResponse(replies=[pb.Reply(tag=call.tag, response=response)])

        handler = grpc.stream_stream_rpc_method_handler(serve_stream, pb.CommitStreamRequest.FromString, pb.CommitStreamResponse.SerializeToString)
        server = grpc.server(ThreadPoolExecutor(1), [grpc.method_handlers_generic_handler("forestamp.v1.Forestamp", {"CommitStream": handler})])
        address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
        server.start()
        self.addCleanup(server.stop, None)
        delivery_patch = mock.patch.object(Stream, "_call_on_loop", autospec=True, side_effect=Stream._call_on_loop)
        call_on_loop = delivery_patch.start()
        self.addCleanup(delivery_patch.stop)
        async with AsyncClient([address], Options(attempt_timeout=60)) as client:
            commit, iteration_count, deadline = asyncio.create_task(client.commit(WRITE)), 0, time.monotonic() + 50
            while not commit.done():
                time.sleep(0.01)
                while is_answered.is_set() and call_on_loop.call_count < message_count:
                    self.assertLess(time.monotonic(), deadline, "the stream's thread reads nothing while the event loop is blocked")
                    time.sleep(0.01)
                await asyncio.sleep(0)
                iteration_count += is_answered.is_set()
                self.assertLess(iteration_count, message_count / 2)
            await commit

    async def test_calls_do_not_poll_for_a_connection(self) -> None:
        node = ScriptedNode(pb.Node(name="node"))
        self.addAsyncCleanup(node.server.stop, None)
        async with AsyncClient([node.address], Options(attempt_timeout=60, max_attempts=1)) as client:
            with mock.patch.object(client._router, "select_node", wraps=client._router.select_node) as select_node:
                commits = asyncio.gather(*(client.commit(WRITE) for _ in range(1000)))
                for _ in range(20):
                    await asyncio.sleep(0.01)
            self.assertLess(select_node.call_count, 2000)
            await node.server.start()
            await asyncio.wait_for(commits, 50)

    async def test_blocked_loop_does_not_end_the_wait_for_a_connection_or_a_slot(self) -> None:
        with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 1):
            client = AsyncClient([reserve_address(self)], Options(attempt_timeout=60, max_attempts=1))
        async with client:
            commits = [asyncio.create_task(client.commit(WRITE)) for _ in range(2)]
            await asyncio.sleep(0)
            get_time = time.monotonic
            with mock.patch("time.monotonic", lambda: get_time() + 100):
                await asyncio.sleep(0.05)
            self.assertEqual([commit.done() for commit in commits], [False, False])
        await asyncio.gather(*commits, return_exceptions=True)

    async def test_close_ends_the_wait_for_a_connection_or_a_slot(self) -> None:
        with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 3):
            async with AsyncClient([reserve_address(self)], Options(attempt_timeout=60)) as client:
                commits = asyncio.gather(*(client.commit(WRITE) for _ in range(30)), return_exceptions=True)
                await asyncio.sleep(0.01)
        self.assertEqual([str(error) for error in await asyncio.wait_for(commits, 50)], ["not committed: the client is closed"] * 30)

    async def test_waiting_call_is_not_refused_while_others_get_results(self) -> None:
        with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 1):
            client = AsyncClient([reserve_address(self)], Options(attempt_timeout=0.01, max_attempts=1))
        now = time.monotonic()

        async def run_attempts(_router: Router, _call: Call) -> pb.CommitResponse:
            nonlocal now
            now += 0.002
            await asyncio.sleep(0)
            return pb.CommitResponse(request_id=str(uuid4()), committed=True)

        async with client:
            with mock.patch.object(client, "_run_attempts", run_attempts), mock.patch("time.monotonic", lambda: now):
                results = await asyncio.gather(*(client.commit(WRITE) for _ in range(30)))
        self.assertEqual([result.committed for result in results], [True] * 30)

    async def test_calls_past_the_limit_wait_unsent(self) -> None:
        node = ScriptedNode(pb.Node(name="node"))
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 3):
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
        with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 0):
            async with AsyncClient([node.address], Options(attempt_timeout=0.01)) as client:
                with self.assertRaisesRegex(NotCommittedError, "calls in flight"):
                    await client.commit(WRITE)
        self.assertEqual(node.calls, [])

    async def test_canceled_or_expired_waiter_holds_no_slot(self) -> None:
        for step_names in ("expire release", "cancel release", "release cancel", "cancel expire release", "expire cancel release"):
            with mock.patch("forestamp._waiters.MAX_IN_FLIGHT_COUNT", 0):
                limiter = CallLimiter(1)
            waiter = asyncio.create_task(limiter.acquire_slot())
            await asyncio.sleep(0)
            steps: dict[str, Callable[[], object]] = {
                "expire": lambda: limiter.waiters.advance_time(1), "cancel": waiter.cancel, "release": limiter.release_slot
            }
            for name in step_names.split():
                steps[name]()
            await asyncio.wait([waiter])
            self.assertTrue(waiter.cancelled() or not waiter.result())
            acquisitions = asyncio.gather(limiter.acquire_slot(), limiter.acquire_slot())
            await asyncio.sleep(0)
            limiter.waiters.advance_time(1)
            self.assertEqual(list(await acquisitions), [True, False], step_names)
