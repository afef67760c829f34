"""When the client opens and closes its connections."""

import asyncio
import socket
import threading
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import grpc
from forestamp import AsyncClient, CommitError, Options, Txn
from forestamp.v1 import forestamp_pb2 as pb
from test_retries import WRITE, ScriptedNode


def reserve_address(test: unittest.TestCase) -> str:
    """Return an address that refuses connections until a gRPC server listens on it."""
    reservation = socket.socket()
    test.addCleanup(reservation.close)
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    reservation.bind(("127.0.0.1", 0))
    return f"127.0.0.1:{reservation.getsockname()[1]}"


class ConnectionTestCase(unittest.IsolatedAsyncioTestCase):
    async def start_node(self, address: str = "127.0.0.1:0") -> ScriptedNode:
        node = ScriptedNode(pb.Node(name="node"))
        node.server.add_insecure_port(address)
        await node.server.start()
        self.addAsyncCleanup(node.server.stop, None)
        return node

    async def wait_for_failures(self, client: AsyncClient, failure_count: int) -> None:
        (endpoint,) = client._router.nodes
        for _ in range(failure_count):
            endpoint.connection_error = ""
            while not endpoint.connection_error:
                await asyncio.sleep(0.01)


class ConnectionTest(ConnectionTestCase):
    async def test_no_channel_is_opened_while_an_address_refuses_connections(self) -> None:
        for host, expected_count in (("127.0.0.1", 1), ("localhost", 0)):
            address = reserve_address(self)
            with mock.patch("grpc.insecure_channel", wraps=grpc.insecure_channel) as create_channel:
                async with AsyncClient([address.replace("127.0.0.1", host)], Options(attempt_timeout=60, max_attempts=1)) as client:
                    await self.wait_for_failures(client, 5)
                    self.assertEqual(create_channel.call_count, expected_count)
                    await self.start_node(address)
                    await client.commit(WRITE)

    async def test_target_that_only_grpc_resolves_is_reconnected(self) -> None:
        address = reserve_address(self)
        async with AsyncClient([f"ipv4:{address}"], Options(attempt_timeout=60, max_attempts=1)) as client:
            await self.wait_for_failures(client, 2)
            await self.start_node(address)
            await client.commit(WRITE)

    async def test_host_name_is_reconnected_while_the_default_executor_is_occupied(self) -> None:
        address, loop, is_finished = reserve_address(self), asyncio.get_running_loop(), threading.Event()
        async with AsyncClient([address.replace("127.0.0.1", "localhost")], Options(attempt_timeout=30, max_attempts=1)) as client:
            loop.set_default_executor(ThreadPoolExecutor(1))
            loop.run_in_executor(None, is_finished.wait)
            self.addCleanup(is_finished.set)
            await self.wait_for_failures(client, 2)
            await self.start_node(address)
            await client.commit(WRITE)

    async def test_probe_succeeds_while_each_loop_iteration_exceeds_its_timeout(self) -> None:
        address = reserve_address(self)
        with mock.patch("forestamp._node._CONNECTION_TIMEOUT", 0.1):
            async with AsyncClient([address]) as client:
                await self.wait_for_failures(client, 2)
                with mock.patch("grpc.insecure_channel", wraps=grpc.insecure_channel) as create_channel:
                    self.addCleanup(socket.create_server(("127.0.0.1", int(address.split(":")[1])), reuse_port=True).close)
                    for _ in range(100):
                        time.sleep(0.15)
                        await asyncio.sleep(0)
                        if create_channel.called:
                            return
        self.fail("the client opened no channel within 100 iterations")

    async def test_reconnection_continues_after_a_thread_fails_to_start(self) -> None:
        start_thread = threading.Thread.start
        failing_names = ["forestamp-stream", "forestamp-probe"]

        def start_or_fail(thread: threading.Thread) -> None:
            if thread.name in failing_names:
                failing_names.remove(thread.name)
                raise RuntimeError("can't start new thread")
            start_thread(thread)

        node = await self.start_node()
        with mock.patch("threading.Thread.start", start_or_fail):
            async with AsyncClient([node.address], Options(attempt_timeout=30, max_attempts=1)) as client:
                await client.commit(WRITE)
        self.assertEqual(failing_names, [])

    async def test_close_ends_the_probe_thread(self) -> None:
        async with AsyncClient([reserve_address(self)]) as client:
            await self.wait_for_failures(client, 3)
            threads = [thread for thread in threading.enumerate() if thread.name == "forestamp-probe"]
        self.assertTrue(threads)
        for thread in threads:
            thread.join(30)
            self.assertFalse(thread.is_alive())

    async def test_reconnection_slows_while_an_address_closes_each_connection(self) -> None:
        server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.1", 0)
        self.addCleanup(server.close)
        started_at = time.monotonic()
        async with AsyncClient([f"127.0.0.1:{server.sockets[0].getsockname()[1]}"]) as client:
            await self.wait_for_failures(client, 6)
        self.assertGreater(time.monotonic() - started_at, (0.2 + 0.4 + 0.8 + 1 + 1) / 2)

    async def test_backoff_lasts_until_a_call_waits(self) -> None:
        address = reserve_address(self)
        with mock.patch("random.uniform", lambda low, high: 10**5 if high == 1 else low):  # The first backoff lasts for hours.
            async with AsyncClient([address], Options(attempt_timeout=30, max_attempts=1)) as client:
                await self.wait_for_failures(client, 3)
                node = await self.start_node(address)
                await asyncio.sleep(0.5)
                self.assertFalse(node.has_stream.is_set())
                await client.commit(WRITE)

    async def test_handshake_timeout_grows(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as listener, mock.patch("forestamp._node._CONNECTION_TIMEOUT", 0.15):
            async with AsyncClient([f"127.0.0.1:{listener.getsockname()[1]}"]) as client:
                await self.wait_for_failures(client, 3)
                self.assertRegex(client._router.nodes[0].connection_error, "no message within 0.6")

    async def commit_during_silence(self, transaction: Txn, silent_time: float) -> None:
        """Commit while no message arrives for silent_time seconds, as on a slow link. _CONNECTION_TIMEOUT is 0.3 s."""
        node = await self.start_node()
        with mock.patch("forestamp._node._CONNECTION_TIMEOUT", 0.3):
            async with AsyncClient([node.address], Options(attempt_timeout=60, max_attempts=1)) as client:
                await node.has_stream.wait()
                node.is_running.clear()
                self.addCleanup(asyncio.get_running_loop().call_later(silent_time, node.is_running.set).cancel)
                await client.commit(transaction)

    async def test_transfer_may_take_longer_than_the_connection_timeout(self) -> None:
        for transaction in (Txn().put("a", bytes(1 << 20)), Txn().get("a"), Txn().scan("{a}")):
            await self.commit_during_silence(transaction, 2)

    async def test_small_write_does_not_extend_the_connection_timeout(self) -> None:
        with self.assertRaisesRegex(CommitError, "no message within 0.[34] s"):
            await self.commit_during_silence(WRITE, 50)
