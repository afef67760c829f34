"""Endpoints with host names, against a mock of the system's resolver."""

import asyncio
import socket
import threading
import time
from typing import Any
from unittest import mock

from forestamp import AsyncClient, Options, Txn, WatchError
from forestamp._resolver import Resolver
from test_connection import ConnectionTestCase, reserve_address
from test_retries import WRITE

HOST = "node.localhost"  # No resolver leads it to another machine.
OPTIONS = Options(attempt_timeout=30, max_attempts=1)


class LookupTest(ConnectionTestCase):
    def setUp(self) -> None:
        self.answer: list[str] | OSError = ["127.0.0.2"]
        self.delay, is_finished = 0.0, threading.Event()

        def get_addresses(_: str, port: int, **__: int) -> list[tuple[Any, ...]]:
            is_finished.wait(self.delay)
            if isinstance(self.answer, OSError):
                raise self.answer
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", (ip, port)) for ip in self.answer]

        patcher = mock.patch("socket.getaddrinfo", get_addresses)
        patcher.start()
        self.addCleanup(patcher.stop)
        self.addCleanup(is_finished.set)

    async def start_named_node(self) -> int:
        """Return the port of a node on 127.0.0.2, which only the mock resolves HOST to."""
        port = int(reserve_address(self).split(":")[1])
        await self.start_node(f"127.0.0.2:{port}")
        return port

    async def commit_once(self, port: int) -> None:
        async with AsyncClient([f"{HOST}:{port}"], OPTIONS) as client:
            await client.commit(WRITE)

    async def test_lookup_may_take_longer_than_the_connection_timeout(self) -> None:
        self.delay = 1.5
        with mock.patch("forestamp._node._CONNECTION_TIMEOUT", 0.3):
            await self.commit_once(await self.start_named_node())

    async def test_name_may_resolve_late_or_move(self) -> None:
        first_answers: list[list[str] | OSError] = [socket.gaierror(socket.EAI_NONAME, "unknown name"), ["127.0.0.3"]]
        for self.answer in first_answers:
            asyncio.get_running_loop().call_later(0.3, setattr, self, "answer", ["127.0.0.2"])
            await self.commit_once(await self.start_named_node())

    async def test_second_address_is_dialed_while_the_first_is_silent(self) -> None:
        port, self.answer = await self.start_named_node(), ["127.0.0.3", "127.0.0.2"]
        with socket.create_server(("127.0.0.3", port), backlog=0), socket.socket() as queued:
            queued.connect(("127.0.0.3", port))  # The backlog is full, so the kernel drops further requests.
            with mock.patch("forestamp._node._CONNECTION_TIMEOUT", 3600):
                await self.commit_once(port)

    async def test_second_address_is_used_if_the_first_closes_each_connection(self) -> None:
        port, self.answer = await self.start_named_node(), ["127.0.0.3", "127.0.0.2"]
        server = await asyncio.start_server(lambda _, writer: writer.close(), "127.0.0.3", port)
        self.addCleanup(server.close)
        await self.commit_once(port)

    async def test_large_call_and_watch_use_the_last_known_address(self) -> None:
        port = await self.start_named_node()
        async with AsyncClient([f"{HOST}:{port}"], OPTIONS) as client:
            await client.commit(WRITE)
            self.answer = socket.gaierror(socket.EAI_AGAIN, "temporary failure")
            await client.commit(Txn().put("key", bytes(64 << 10)))
            with self.assertRaises(WatchError):  # The mock node lacks the method, so the request has reached it.
                await asyncio.wait_for(anext(client.watch()), 60)

    def test_only_an_answer_replaces_the_last_addresses(self) -> None:
        resolver = Resolver(HOST, 1)
        expected = resolver.resolve_addresses()
        with mock.patch("forestamp._resolver._MIN_LOOKUP_INTERVAL", 0):
            self.answer = socket.gaierror(socket.EAI_AGAIN, "temporary failure")
            self.assertEqual(resolver.resolve_addresses(), expected)
            self.delay, self.answer = 2, socket.gaierror(socket.EAI_NONAME, "unknown name")
            self.assertEqual(resolver.resolve_addresses(), expected)
            with self.assertRaisesRegex(OSError, f"lookup of {HOST}.*unknown name"):
                for _ in range(300):
                    time.sleep(0.1)
                    resolver.resolve_addresses()
