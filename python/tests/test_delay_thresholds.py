"""The default thresholds of delay, which the tests of hedges and fallbacks raise. No real delay affects these tests."""

import unittest
from unittest import mock

from forestamp._node import Attempt, Node
from forestamp._options import Options
from forestamp._router import Router

ROUND_TRIP = 0.002


class DelayThresholdTest(unittest.IsolatedAsyncioTestCase):
    def start_attempt(self) -> tuple[Router, Node, Attempt]:
        """Return a router with two local nodes and a fallback, its first node, and an attempt that this node has not acknowledged."""
        router = Router(["first:1", "second:1"], Options(fallback_endpoints=["fallback:1"]))
        for node in router.nodes:
            node.is_connected, node.is_first_connection_pending, node.is_unavailable, node.round_trip = True, False, False, ROUND_TRIP
        first = router.nodes[0]
        first.start_attempt(mock.MagicMock(), is_hedge=False)
        (attempt,) = first.attempts.values()
        return router, first, attempt

    async def test_node_is_avoided_after_25_ms_and_its_region_after_100_ms(self) -> None:
        router, first, attempt = self.start_attempt()
        _, second, fallback = router.nodes
        for delay, expected_local, expected_any in ((0.024, first, first), (0.026, second, first), (0.099, second, first), (0.101, second, fallback)):
            with self.subTest(delay=delay):
                first.measure_delays(attempt.started_at + ROUND_TRIP + delay)
                self.assertIs(router.select_node([first, second]), expected_local)
                self.assertIs(router.select_node([first, fallback]), expected_any)

    async def test_node_is_stalled_once_a_result_is_20_ms_late(self) -> None:
        _, node, attempt = self.start_attempt()
        attempt.due_at = attempt.started_at + 0.2
        for delay, is_stalled in ((0.019, False), (0.021, True)):
            node.measure_delays(attempt.due_at + delay)
            self.assertEqual((node.is_stalled, node.is_late), (is_stalled, False))
