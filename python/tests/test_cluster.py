"""Both clients against real servers."""

import asyncio
import os
import signal
import socket
import subprocess
import sys
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from datetime import datetime, timedelta, timezone
from pathlib import Path
from unittest import mock
from uuid import UUID

from cluster import Cluster
from forestamp import AsyncClient, Client, ErrorCode, Failure, FailureReason, NotCommittedError, Options, OutcomeUnknownError, Row, Txn

cluster: Cluster
options: Options


def setUpModule() -> None:
    global cluster, options
    cleanups = ExitStack()
    unittest.addModuleCleanup(cleanups.close)
    cluster = Cluster(cleanups)
    options = Options(credentials=cluster.get_credentials(), attempt_timeout=60, max_attempts=100)


class BlockingClientTest(unittest.TestCase):
    def setUp(self) -> None:
        self.client = Client(cluster.get_endpoints(0), options)
        self.addCleanup(self.client.close)

    def test_values(self) -> None:
        for value in (b"", "é".encode(), b"\xff" * (1 << 20)):
            version = self.client.put("key", value)
            self.assertEqual(self.client.get("key"), Row("key", value, version))
        self.assertEqual([self.client.delete("key"), self.client.delete("key")], [True, False])
        self.assertIsNone(self.client.get("key"))

    def test_conditions_on_time(self) -> None:
        past, future = (datetime.now(timezone(timedelta(hours=-11))) + timedelta(hours=hours) for hours in (-1, 1))
        self.client.put("end", str(int(future.timestamp() * 1e6)))
        self.assertTrue(self.client.commit(Txn().if_not_before(past).if_before(future).if_before_value("end")).committed)
        for transaction in (Txn().if_before(past), Txn().if_not_before(future), Txn().if_not_before_value("end")):
            self.assertFalse(self.client.commit(transaction.get("end")).committed)
        self.assertRaisesRegex(TypeError, "time zone", Txn().if_before, datetime.now())

    def test_appended_keys_in_ranges(self) -> None:
        results = [self.client.commit(Txn().if_count_at_most("{log}/", 3).append("{log}/", "row")) for _ in range(5)]
        self.assertFalse(results.pop().committed)
        keys = [f"{{log}}/{result.position}" for result in results]
        self.assertEqual([result.operations[0].key for result in results], keys)
        rows = self.client.scan("{log}/", keys[0], 1, end_before=keys[3], reverse=True, keys_only=True)
        self.assertEqual(list(rows), [Row(keys[2], b"", 0), Row(keys[1], b"", 0)])

    def test_delete_prefix(self) -> None:
        self.client.commit(Txn().put("{bag}/1", "").put("{bag}/2", "").put("{bag}/3", ""))
        outputs = [self.client.commit(Txn().delete_prefix("{bag}/", limit)).operations[0] for limit in (1, None)]
        self.assertEqual([(output.deleted_count, output.more, output.key) for output in outputs], [(1, True, "{bag}/1"), (2, False, None)])
        self.assertEqual(list(self.client.scan("{bag}/")), [])
        self.assertRaises(ValueError, Txn().delete_prefix, "{bag}/", 0)

    def test_get_many(self) -> None:
        version = self.client.put("present", "")
        self.assertEqual(self.client.get_many(["present", "absent", "present"]), [Row("present", b"", version), None, Row("present", b"", version)])
        self.assertRaises(TypeError, self.client.get_many, "present")

    def test_keys_from_an_iterator(self) -> None:
        keys = ["{fees-0}", "{fees-1}"]
        rows = [Row(key, b"25", self.client.put(key, "25")) for key in keys]
        self.assertEqual(self.client.get_many(iter(keys)), rows)

        def write_sum(rows: list[Row | None], transaction: Txn) -> None:
            if rows[1] and rows[1].value == b"25":
                self.client.put(keys[1], "26")  # The condition on its version must fail.
            transaction.put("sum", str(sum(int(row.value) for row in rows if row)))

        async def update_asynchronously() -> None:
            async with AsyncClient(cluster.get_endpoints(0), options) as client:
                self.assertEqual(len(await client.get_many(iter(keys))), 2)
                await client.update(iter(keys), write_sum)

        self.client.update(iter(keys), write_sum)
        self.assertTrue(self.client.commit(Txn().if_value("sum", "51").delete("sum").put(keys[1], "25")).committed)
        asyncio.run(update_asynchronously())
        self.assertTrue(self.client.commit(Txn().if_value("sum", "51")).committed)

    def test_call_that_would_be_misread_writes_nothing(self) -> None:
        def generate_writes(rows: list[Row | None], transaction: Txn) -> Iterator[Txn]:
            yield transaction.put("misread", "1")

        self.assertRaises(TypeError, self.client.update, ["misread"], generate_writes)
        self.assertRaises(TypeError, self.client.update, ["misread"], lambda rows, transaction: Txn().put("misread", "1"))
        self.assertRaises(TypeError, self.client.update, ["misread"], lambda rows, transaction: map(transaction.delete, ["misread"]))
        self.assertRaises(TypeError, self.client.put, b"misread", "1")
        self.assertIsNone(self.client.get("misread"))

    def test_update_repeats_only_after_a_conflict(self) -> None:
        def append_letter(rows: list[Row | None], transaction: Txn) -> None:
            if not rows[0]:
                self.client.put("word", "a")
            transaction.put("word", (rows[0].value if rows[0] else b"") + b"b")

        async def update_asynchronously() -> None:
            async with AsyncClient(cluster.get_endpoints(0), options) as client:
                self.assertTrue((await client.update(["word"], append_letter)).committed)
                with self.assertRaises(TypeError):
                    await client.update(["word"], lambda rows, transaction: asyncio.sleep(0))

        self.assertTrue(self.client.update(["word"], append_letter).committed)
        self.assertTrue(self.client.commit(Txn().if_value("word", "ab").delete("word")).committed)
        asyncio.run(update_asynchronously())
        result = self.client.update(["word"], lambda rows, transaction: transaction.if_absent("word").delete("word"))
        self.assertEqual(result.failure and result.failure.index, 1)
        self.assertTrue(self.client.commit(Txn().if_value("word", "ab")).committed)

    def test_trade(self) -> None:
        self.client.put("{alice}/balance", "50")
        version = self.client.put("{bob}/item", "sword")
        trade = Txn().if_at_least("{alice}/balance", 30).if_at_most("{bob}/balance", 0).if_exists("{bob}/item").if_absent("{alice}/item")
        trade.if_value("{bob}/item", "sword").if_version("{bob}/item", version)
        trade.add("{alice}/balance", -30).add("{bob}/balance", 30).move("{bob}/item", "{alice}/item").get("{alice}/item")
        result = self.client.commit(trade)
        self.assertTrue(result.committed)
        self.assertEqual([result.operations[0].integer, result.operations[3].value, result.versions["{bob}/item"].after], [20, b"sword", 0])
        result = self.client.commit(trade)
        self.assertEqual((result.committed, result.failure), (False, Failure(FailureReason.CONDITION_FALSE, 0, b"20")))

    def test_positions(self) -> None:
        put = Txn().put("position", "1")
        results = [self.client.commit(txn) for txn in (put, Txn().get("position"), Txn().if_absent("position").delete("position"))]
        positions = [result.position or "" for result in results]
        self.assertEqual([len(position) for position in positions], [28] * 3)
        self.assertTrue(positions[0] < positions[1] < positions[2], positions)
        self.assertEqual(self.client.commit(put, results[0].request_id), results[0])
        assert results[0].commit_time
        self.assertEqual(round(results[0].commit_time.timestamp() * 1000), 2 * int(positions[0][:12], 16))

    def test_snapshot_reads(self) -> None:
        position = self.client.commit(Txn().put("snapshot", "1")).position
        with Client(cluster.get_endpoints(1), options) as other:
            result = other.commit(Txn().get("snapshot").use_snapshot(max_staleness=60, min_position=position))
        self.assertEqual(result.operations[0].value, b"1")
        self.assertLess(result.staleness, 60)
        for transaction, code in (
            (Txn().get("snapshot").use_snapshot(min_position="03" + "0" * 26, local_only=True), ErrorCode.TOO_STALE),
            (Txn().delete("snapshot").use_snapshot(), ErrorCode.INVALID),
        ):
            with self.assertRaises(NotCommittedError) as raised:
                self.client.commit(transaction)
            self.assertEqual(raised.exception.code, code)
        self.assertRaises(ValueError, Txn().use_snapshot, max_staleness=0)

    def test_large_reads(self) -> None:
        keys, read = [f"{{scan}}/{index}" for index in range(7)], Txn()
        for key in keys:
            self.client.put(key, bytes(700_000))
            read.get(key)
        self.assertEqual([output.value for output in self.client.commit(read).operations], [bytes(700_000)] * len(keys))
        for page_size in (1, 1000):
            self.assertEqual([row.key for row in self.client.scan("{scan}/", keys[0], page_size)], keys[1:])

    def test_stored_request_id(self) -> None:
        stored_id = str(self.client.create_request_id())
        first = self.client.commit(Txn().add("once", 5), UUID(stored_id))
        with Client(cluster.get_endpoints(1), options) as other:
            self.assertEqual(other.commit(Txn().add("once", 5), UUID(stored_id)), first)
        for request_id, expected in ((stored_id, ErrorCode.ID_REUSED), ("015d3ef7-9800-7abc-8123-456789abcdef", ErrorCode.EXPIRED)):
            with self.assertRaises(OutcomeUnknownError) as raised:
                self.client.commit(Txn().add("once", 6), UUID(request_id))
            self.assertEqual(raised.exception.code, expected)

    def test_refusals(self) -> None:
        with Client(cluster.get_endpoints(0), replace(options, credentials=cluster.get_credentials("reader"))) as reader:
            for client, transaction, expected in (
                (reader, Txn().delete("a"), ErrorCode.PERMISSION_DENIED),
                (self.client, Txn().scan("no hash tag"), ErrorCode.INVALID),
                (self.client, Txn().put("a", bytes(9 << 20)), ErrorCode.INVALID),
            ):
                with self.assertRaises(NotCommittedError) as raised:
                    client.commit(transaction)
                self.assertEqual(raised.exception.code, expected)

    def test_freeze(self) -> None:
        endpoint, increment = cluster.get_endpoints(0)[0], Txn().add("frozen", 1)
        cluster.run_command(f"freeze --endpoint {endpoint}")
        try:
            with self.assertRaisesRegex(NotCommittedError, "the cluster is frozen") as raised:
                self.client.commit(increment)
            self.assertEqual(raised.exception.code, ErrorCode.FROZEN)
            self.assertIsNone(self.client.get("frozen"))
        finally:
            cluster.run_command(f"unfreeze --endpoint {endpoint}")
        self.assertEqual(self.client.commit(increment, raised.exception.request_id).operations[0].integer, 1)

    def test_forked_child_works_unless_a_client_was_open(self) -> None:
        program = Path(__file__).with_name("fork_program.py")
        subprocess.run([sys.executable, program, cluster.get_endpoints(0)[0], *cluster.get_credential_paths()], check=True)
        self.assertEqual(self.client.commit(Txn().get("forks")).operations[0].value, b"7")

    def test_forked_children_and_their_parent_use_clients_concurrently(self) -> None:
        program = Path(__file__).with_name("concurrent_fork_program.py")
        environment = {name: value for name, value in os.environ.items() if name != "GRPC_POLL_STRATEGY"}  # This process's import has set it.
        subprocess.run([sys.executable, program, cluster.get_endpoints(0)[0], *cluster.get_credential_paths()], check=True, timeout=300, env=environment)
        self.assertEqual(self.client.commit(Txn().get("concurrent forks")).operations[0].value, b"51")

    def test_fork_does_not_wait_for_the_threads_of_other_libraries(self) -> None:
        subprocess.run([sys.executable, Path(__file__).with_name("native_thread_program.py"), cluster.get_endpoints(0)[0]], check=True, timeout=60)

    def test_client_works_under_gevent(self) -> None:
        program = Path(__file__).with_name("gevent_program.py")
        subprocess.run([sys.executable, program, cluster.get_endpoints(0)[0], *cluster.get_credential_paths()], check=True, timeout=120)
        self.assertEqual(self.client.commit(Txn().get("greenlets")).operations[0].value, b"30")

    def test_certificate_must_name_the_host_and_not_its_ip_address(self) -> None:
        port = int(cluster.get_endpoints(0)[0].split(":")[1])
        with mock.patch("socket.getaddrinfo", return_value=socket.getaddrinfo("127.0.0.1", port, type=socket.SOCK_STREAM)):
            with Client([f"other.localhost:{port}"], replace(options, attempt_timeout=2, max_attempts=1)) as client:
                self.assertRaisesRegex(NotCommittedError, "other.localhost is not in peer certificate|[Hh]ostname [Vv]erification", client.get, "key")

    def test_finalizers_do_not_block_the_exit(self) -> None:
        program = Path(__file__).with_name("exit_program.py")
        arguments: list[str | Path] = [sys.executable, program, cluster.get_endpoints(0)[0], *cluster.get_credential_paths()]
        output = subprocess.run(arguments, check=True, timeout=120, stdout=subprocess.PIPE, text=True).stdout
        self.assertRegex(output, "^atexit: stored\nthe interpreter is shutting down.*\nclosed\n$")

    def test_threads_share_a_client(self) -> None:
        with ThreadPoolExecutor(20) as threads:
            sums = threads.map(lambda _: self.client.commit(Txn().add("threads", 1)).operations[0].integer, range(100))
            self.assertEqual(sorted(sums), list(range(1, 101)))


class FaultTest(unittest.IsolatedAsyncioTestCase):
    async def check_increments(self, inject_fault: Callable[[], None], fallback_endpoints: list[str]) -> None:
        """Require that the increments before and during a fault all finish while it lasts, and apply once."""
        self.addCleanup(cluster.revert_faults)
        increment, increment_count = Txn(), 200
        for index in range(4):
            increment.add(f"{self.id()}/{index}", 1)
        async with AsyncClient(cluster.get_endpoints(0), replace(options, fallback_endpoints=fallback_endpoints)) as client:
            commits = []
            for index in range(increment_count):
                commits.append(asyncio.create_task(client.commit(increment)))
                if index == increment_count // 2:
                    fault = asyncio.create_task(asyncio.to_thread(inject_fault))
                await asyncio.sleep(0.005)
            await fault
            commits.append(asyncio.create_task(client.commit(increment)))
            sums = [[output.integer for output in result.operations] for result in await asyncio.gather(*commits)]
        self.assertEqual(sorted(sums), [[count] * 4 for count in range(1, increment_count + 2)])

    async def test_paused_node(self) -> None:
        await self.check_increments(lambda: cluster.send_signal(signal.SIGSTOP, "r0n0"), [])

    async def test_crashed_node(self) -> None:
        await self.check_increments(lambda: cluster.stop_nodes(signal.SIGKILL, "r0n0"), [])

    async def test_stopped_region(self) -> None:
        await self.check_increments(lambda: cluster.stop_nodes(signal.SIGTERM, "r0n0", "r0n1"), list(cluster.addresses.values()))
