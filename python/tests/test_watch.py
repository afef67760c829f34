"""The change feed of both clients against real servers."""

import asyncio
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from collections.abc import AsyncGenerator, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, aclosing
from datetime import datetime
from pathlib import Path
from typing import Any
from unittest import mock

import grpc
from cluster import Cluster
from forestamp import AsyncClient, Change, Client, CommittedTransaction, Options, Txn, WatchBatch, WatchError, _watch
from forestamp.v1 import forestamp_pb2 as pb


class WatchTest(unittest.TestCase):
    def test_feed_resumes_in_another_client(self) -> None:
        cleanups = ExitStack()
        self.addCleanup(cleanups.close)
        cluster = Cluster(cleanups)
        options = Options(credentials=cluster.get_credentials(), attempt_timeout=60, max_attempts=100)
        client = cleanups.enter_context(Client(cluster.get_endpoints(0), options))
        batches = client.watch(key_patterns=["{*}/balance"])
        next(batches)
        client.put("unselected", "")
        first = client.commit(Txn().add("{alice}/balance", 5).put("{bob}/avatar", b"\xff").put("{carol}/empty", ""))
        self.assertFalse(client.commit(Txn().if_at_least("{alice}/balance", 6).add("{alice}/balance", -6)).committed)
        second = client.commit(Txn().delete("{alice}/balance"))

        transaction = next(transaction for batch in batches for transaction in batch.transactions)
        batches.close()
        self.assertEqual((transaction.position, transaction.commit_time, transaction.request_id), (first.position, first.commit_time, first.request_id))
        values = {"{alice}/balance": b"5", "{bob}/avatar": b"\xff", "{carol}/empty": b""}
        self.assertEqual(transaction.changes, [Change(key, value, first.versions[key].after) for key, value in values.items()])

        async def read_next_transaction() -> CommittedTransaction:
            async with AsyncClient(cluster.get_endpoints(0), options) as other, aclosing(other.watch(transaction.token, ["{*}/balance"])) as resumed:
                while not (batch := await anext(resumed)).transactions:
                    pass
                return batch.transactions[0]

        deletion = asyncio.run(read_next_transaction())
        self.assertEqual((deletion.position, deletion.changes), (second.position, [Change("{alice}/balance", None, 0)]))
        self.assertEqual(next(each for batch in client.watch(first.commit_time, ["{alice}/*"]) for each in batch.transactions), deletion)
        with self.assertRaisesRegex(WatchError, "belongs to cluster"):
            next(client.watch("other" + transaction.token))
        with self.assertRaisesRegex(WatchError, "the limit is"):
            next(client.watch(key_patterns=["a" * 4096] * 16))

    def test_close_ends_the_stream_of_a_suspended_watch(self) -> None:
        open_stream_count = 0

        async def read_stream(*_: object) -> Any:
            nonlocal open_stream_count
            open_stream_count += 1
            try:
                while True:
                    yield WatchBatch([], "token", datetime.min), 0
            finally:
                open_stream_count -= 1

        with socket.socket() as unused, mock.patch.object(_watch, "_read_stream", read_stream):
            unused.bind(("127.0.0.1", 0))
            with Client([f"127.0.0.1:{unused.getsockname()[1]}"]) as client, mock.patch.object(client._client._router, "list_watch_nodes", lambda: [mock.Mock(is_fallback=False)]):
                batches = client.watch("token")
                next(batches)
                self.assertEqual(open_stream_count, 1)
            self.assertEqual(open_stream_count, 0)
            self.assertRaisesRegex(WatchError, "the client is closed", next, batches)

    def test_close_ends_the_wait_for_a_silent_node_and_an_error_refers_to_no_call(self) -> None:
        is_canceled = threading.Event()
        expiry = grpc.RpcError()
        expiry.code, expiry.details, expiry.trailing_metadata = lambda: grpc.StatusCode.OUT_OF_RANGE, lambda: "expired", lambda: ()

        def wait_for_cancellation() -> None:
            is_canceled.wait()
            raise expiry

        channel = mock.MagicMock()
        channel.unary_stream()().configure_mock(initial_metadata=wait_for_cancellation, cancel=is_canceled.set)

        async def read_until_closed() -> None:
            closing = asyncio.get_running_loop().create_future()

            def list_nodes() -> list[Any]:
                if closing.done():
                    raise WatchError("the client is closed")
                return [mock.Mock(is_fallback=False)]

            request = _watch.create_watch_request("token", [], 0, 0)
            batch = asyncio.ensure_future(anext(_watch.stream_batches(request, 0, list_nodes, str, None, closing)))
            await asyncio.sleep(0)
            closing.set_result(None)
            with self.assertRaisesRegex(WatchError, "closed"):
                await asyncio.wait_for(batch, 60)
            self.assertTrue(is_canceled.is_set())
            with self.assertRaisesRegex(WatchError, "expired") as raised:
                await anext(_watch.stream_batches(request, 0, lambda: [mock.Mock(is_fallback=False)], str, None))
            self.assertIsNone(raised.exception.__context__)

        with mock.patch.multiple(_watch, open_channel=lambda *_: channel, _MIN_SILENCE_TIMEOUT=3600):
            asyncio.run(read_until_closed())

    def test_every_node_is_tried_although_their_order_rotates(self) -> None:
        nodes: list[Any] = [mock.Mock(address=address, is_fallback=False) for address in "ABC"]
        addresses: list[str] = []

        async def read_stream(request: object, source: Any, *_: object) -> Any:
            addresses.append(source.address)
            nodes.insert(0, nodes.pop())
            if len(addresses) < 3:
                raise ConnectionError("refused")
            yield WatchBatch([], "token", datetime.min), 0

        async def read_batch() -> None:
            async with aclosing(_watch.stream_batches(_watch.create_watch_request("token", [], 0, 0), 0, lambda: nodes, str, None)) as batches:
                await anext(batches)

        with mock.patch.object(_watch, "_read_stream", read_stream), self.assertLogs("forestamp", "WARNING"):
            asyncio.run(read_batch())
        self.assertEqual(addresses, ["A", "B", "C"])

    def test_feed_returns_from_a_fallback(self) -> None:
        local, fallback = mock.Mock(address="L", is_fallback=False), mock.Mock(address="R", is_fallback=True)
        nodes = [fallback]

        async def read_stream(request: object, source: Any, *_: object) -> Any:
            while True:
                yield WatchBatch([], source.address, datetime.min), 0

        async def list_sources() -> str:
            batches, sources = _watch.stream_batches(_watch.create_watch_request(None, [], 0, 0), 0, lambda: list(nodes), str, None), ""
            async with aclosing(batches):
                for index in range(5):
                    if index == 2:
                        nodes.append(local)
                    sources += (await anext(batches)).token
            return sources

        with mock.patch.multiple(_watch, _read_stream=read_stream, _MIN_RETURN_DELAY=0):
            self.assertEqual(asyncio.run(list_sources()), "RRLLL")

    def test_default_start_precedes_the_call_however_late_the_iteration_begins(self) -> None:
        with ExitStack() as cleanups:
            cluster = Cluster(cleanups)
            client = cleanups.enter_context(Client(cluster.get_endpoints(0), Options(credentials=cluster.get_credentials(), attempt_timeout=60, max_attempts=100)))
            batches = client.watch()
            first = client.commit(Txn().put("first", ""))
            time.sleep(2)  # A node's own default start is then later.
            client.put("second", "")
            self.assertEqual(next(transaction for batch in batches for transaction in batch.transactions).position, first.position)

    def test_refusal_is_logged_and_unavailable_nodes_are_skipped(self) -> None:
        nodes: list[Any] = [mock.Mock(address="L", is_fallback=False, is_usable=lambda: False), mock.Mock(address="R", is_fallback=True)]
        refusal, addresses = grpc.RpcError(), []
        refusal.code, refusal.details = lambda: grpc.StatusCode.RESOURCE_EXHAUSTED, lambda: "the node runs 4 watches"

        async def read_stream(request: object, source: Any, *_: object) -> Any:
            addresses.append(source.address)
            if len(addresses) < 3:
                raise refusal
            yield WatchBatch([], "token", datetime.min), 0

        async def read_batch() -> None:
            async with aclosing(_watch.stream_batches(_watch.create_watch_request(None, [], 0, 0), 0, lambda: nodes, str, None)) as batches:
                await anext(batches)

        with mock.patch.object(_watch, "_read_stream", read_stream), self.assertLogs("forestamp", "WARNING") as log:
            asyncio.run(read_batch())
        self.assertIn("R: the node runs 4 watches", log.output[0])
        self.assertEqual(addresses, ["R"] * 3)

    def test_stream_checks_its_cluster_merges_responses_and_can_be_canceled(self) -> None:
        source, is_sent = mock.Mock(identity=pb.Node(cluster_id="id")), threading.Event()

        def iterate_responses() -> Iterator[bytes]:
            yield from (pb.WatchResponse(token=token).SerializeToString() for token in "abc")
            is_sent.set()

        def open_stream(cluster_id: str) -> AsyncGenerator[tuple[WatchBatch, float], None]:
            call = mock.MagicMock(initial_metadata=lambda: [("forestamp-cluster-id", cluster_id)], __iter__=lambda _: iterate_responses())
            open_channel.return_value = mock.MagicMock(unary_stream=lambda *_: lambda _: call, __exit__=lambda *_: None)
            return _watch._read_stream(pb.WatchRequest(), source, None, 3600)

        async def read_streams() -> None:
            with self.assertRaisesRegex(ConnectionError, "cluster 'other'"):
                await anext(open_stream("other"))
            async with aclosing(open_stream("id")) as batches:
                self.assertEqual((await anext(batches))[0].token, "a")
                await asyncio.to_thread(is_sent.wait)
                self.assertEqual((await anext(batches))[0].token, "c")
            is_sent.clear()
            reader = asyncio.ensure_future(anext(open_stream("id")))
            await asyncio.sleep(0)
            is_sent.wait()  # The responses and the cancellation reach the event loop together.
            asyncio.get_running_loop().call_soon(reader.cancel)
            with self.assertRaises(asyncio.CancelledError):
                await reader

        with mock.patch.object(_watch, "open_channel") as open_channel:
            asyncio.run(read_streams())

    def test_refusal_of_the_certificate_ends_the_watch(self) -> None:
        handler = grpc.stream_stream_rpc_method_handler(lambda _, context: context.abort(grpc.StatusCode.UNAUTHENTICATED, "the role is unknown"))
        server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("forestamp.v1.Forestamp", {"CommitStream": handler})])
        port = server.add_insecure_port("127.0.0.1:0")
        server.start()
        self.addCleanup(server.stop, None)
        with Client([f"127.0.0.1:{port}"]) as client, self.assertRaisesRegex(WatchError, "the role is unknown"):
            next(client.watch())

    def require_watch_error(self, trusts_node: bool, timeout: float) -> None:
        """Watch a server that requires a client certificate of its own authority, with one of another."""
        temporary = tempfile.TemporaryDirectory()
        self.addCleanup(temporary.cleanup)
        directory, files = Path(temporary.name), {}
        for authority in ("own", "other"):
            (directory / authority).mkdir()
            (directory / authority / "cluster.toml").write_text(
                "regions = ['r']\n[[node]]\nname = 'n'\nregion = 'r'\ngroup = 0\n"
                "client_address = '127.0.0.1:1'\npeer_address = '127.0.0.1:2'\nhttp_address = '127.0.0.1:3'"
            )
            for command in ("cert ca", "cert node", "cert client admin --role admin"):
                subprocess.run([os.path.abspath(os.environ["FORESTAMP_BINARY"]), *command.split()], cwd=directory / authority, capture_output=True, check=True)
            files[authority] = {path.name: path.read_bytes() for path in (directory / authority / "certs").iterdir()}
        own, other, server = files["own"], files["other"], grpc.server(ThreadPoolExecutor(2))
        port = server.add_secure_port("127.0.0.1:0", grpc.ssl_server_credentials([(own["node.n.key"], own["node.n.crt"])], own["ca.crt"], True))
        server.start()
        self.addCleanup(server.stop, None)
        credentials = grpc.ssl_channel_credentials((own if trusts_node else other)["ca.crt"], other["client.admin.key"], other["client.admin.crt"])

        async def read_batch() -> None:
            async with AsyncClient([f"127.0.0.1:{port}"], Options(credentials=credentials)) as client:
                await asyncio.wait_for(anext(client.watch()), timeout)

        with self.assertRaisesRegex(WatchError, "certificate"):
            asyncio.run(read_batch())

    def test_node_of_another_authority_ends_the_watch(self) -> None:
        self.require_watch_error(trusts_node=False, timeout=30)

    def test_client_certificate_of_another_authority_ends_the_watch(self) -> None:
        with self.assertRaises(asyncio.TimeoutError):  # The expected failure of the open bug watch_retries_foreign_certificate.
            self.require_watch_error(trusts_node=True, timeout=2)

    def test_program_exits_with_an_open_watch(self) -> None:
        with ExitStack() as cleanups:
            cluster = Cluster(cleanups)
            program = f"""
import forestamp, grpc, sys
credentials = grpc.ssl_channel_credentials(*(open(path, "rb").read() for path in sys.argv[1:]))
client = forestamp.Client({cluster.get_endpoints(0)}, forestamp.Options(credentials=credentials))
batches = client.watch()
next(batches), next(batches)"""
            subprocess.run([sys.executable, "-c", program, *cluster.get_credential_paths("reader")], check=True, timeout=120)
