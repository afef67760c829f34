"""The choice of a node for each attempt, and hedging."""

import asyncio
import time
from collections.abc import Iterable, Sequence

from ._cluster_selection import ClusterSelection
from ._node import Node
from ._options import Options
from ._waiters import CallLimiter, WaitQueue

TICK_INTERVAL = 0.005
_IDLE_TICK_INTERVAL = 1.0
# The most that one tick counts towards the timeouts of waiting calls. A blocked event loop can neither connect nor free a slot.
_MAX_TICK_DURATION = 0.1
# A new client waits this long for its endpoints to name their cluster, and before it uses a fallback.
_START_TIMEOUT = 0.25
# The first call waits this long for the fallbacks to name their cluster, which takes four round trips.
_FALLBACK_START_TIMEOUT = 1.5
# The period at which the nodes of added and removed groups are connected and dropped.
_FOLLOW_INTERVAL = 0.5
# This many calls end the backoff of a disconnected node while another takes them.
_CALLS_PER_REDIAL = 8


class Budget:
    """A token bucket that requests fill, so that extra sends stay a tenth of a sustained load."""

    def __init__(self) -> None:
        self._max_count = self._token_count = 1000.0

    def add_request(self) -> None:
        self._token_count = min(self._token_count + 0.1, self._max_count)

    def take_token(self) -> bool:
        if has_token := self._token_count >= 1:
            self._token_count -= 1
        return has_token


class Router:
    def __init__(self, endpoints: Sequence[str], options: Options) -> None:
        if not endpoints:
            raise ValueError("endpoints is empty")
        addresses = dict.fromkeys([*endpoints, *options.fallback_endpoints])
        for address in addresses:
            if not address.rpartition(":")[0] or not address.rpartition(":")[2].isdigit():
                raise ValueError(f"endpoint {address!r} is not host:port; expected a list of such addresses")
        self._cluster = ClusterSelection()
        self.nodes = [Node(address, address not in endpoints, options, self._cluster) for address in addresses]
        self._options = options
        self._tasks: list[asyncio.Task[None]] = []
        self._connection_tasks: dict[Node, asyncio.Task[None]] = {}
        self.hedge_budget = Budget()
        self._new_call_count, self._monitor_signal = 0, asyncio.Event()
        self._total_tick_duration = 0.0
        self._fallback_start_timeout = min(_FALLBACK_START_TIMEOUT, 0.75 * options.attempt_timeout)
        self.connection_waiters = WaitQueue(options.attempt_timeout)
        self.call_limiter = CallLimiter(options.max_attempts * options.attempt_timeout)

    def create_copy(self) -> "Router":
        """Return a router for the same nodes and cluster, with its own connections and measurements."""
        copy = Router([node.address for node in self.nodes], self._options)
        copy._cluster, copy.hedge_budget = self._cluster, self.hedge_budget
        copy.nodes = [Node(node.address, node.is_fallback, self._options, self._cluster, node.is_listed) for node in self.nodes]
        for original, node in zip(self.nodes, copy.nodes):
            node.probe.share_resolver(original.probe)
        return copy

    def list_watch_nodes(self) -> list[Node]:
        """Return the connected nodes. A watch keeps the client in their cluster, as a call does."""
        nodes = [node for node in self.nodes if self.select_node([node])]
        self._cluster.has_routed_call |= bool(nodes)
        return nodes

    def is_certificate_refused(self) -> bool:
        """Return whether every node has failed, and one because of the client's certificate or all listed ones because of their own."""
        if any(node.is_connected or node.is_first_connection_pending for node in self.nodes):
            return False
        return any(node.is_refused for node in self.nodes) or all(node.is_untrusted for node in self.nodes if node.is_listed)

    def describe_connections(self) -> str:
        return "".join(f"; {node.connection_error}" for node in self.nodes)

    def start_tasks(self) -> None:
        for node in self.nodes:
            self._start_connection(node)
        self._tasks.append(asyncio.get_running_loop().create_task(self.run_monitor()))

    def _start_connection(self, node: Node) -> None:
        self._connection_tasks[node] = asyncio.get_running_loop().create_task(node.maintain_connection())
        self._tasks.append(self._connection_tasks[node])

    async def stop_tasks(self) -> None:
        for task in self._tasks:
            task.cancel()
        if self._tasks:
            await asyncio.wait(self._tasks)
        self._tasks, self._connection_tasks = [], {}  # Their tracebacks refer to the channels.

    def _follow_groups(self, source: Node) -> None:
        """Connect to the added nodes that source names, and drop the removed ones. The last listed endpoint stays, because those define the cluster."""
        addresses = {node.address for node in self.nodes}
        for address in source.identity.added_addresses:
            if address not in addresses:
                added = Node(address, source.is_fallback, self._options, self._cluster, is_listed=False)
                self.nodes.append(added)
                self._start_connection(added)
        for removed in [node for node in self.nodes if not node.is_connected and node.address in source.identity.removed_addresses]:
            if any(node.is_listed and node is not removed for node in self.nodes):
                self.nodes.remove(removed)
                self._connection_tasks.pop(removed).cancel()

    def select_node(self, candidates: Iterable[Node], avoided: Sequence[Node] = ()) -> Node | None:
        """Return the best connected one of candidates, and start the monitor."""
        self._new_call_count += 1
        self._monitor_signal.set()
        if self._is_starting():
            return None

        def get_cost(node: Node) -> tuple[float, ...]:
            latency = self._get_region_latency(node.identity.region) if node.is_fallback else 0
            return not node.is_usable(), node.is_fallback, node.is_stalled, node in avoided, node.is_lagging, latency

        nodes = [node for node in candidates if node.is_connected and self._cluster.accepts_id(node.identity.cluster_id, node.is_unavailable)]
        return min(nodes, key=get_cost) if nodes else None

    def _is_starting(self) -> bool:
        waits_for_local = self._total_tick_duration < _START_TIMEOUT
        if not waits_for_local and (self._cluster.has_routed_call or self._total_tick_duration >= self._fallback_start_timeout):
            return False
        has_local = any(node.is_connected and not node.is_unavailable and not node.is_fallback for node in self.nodes)
        return any(node.is_first_connection_pending and (not has_local if node.is_fallback else waits_for_local) for node in self.nodes)

    def _get_region_latency(self, region: str) -> float:
        return min(
            (node.round_trip + node.commit_latency for node in self.nodes if node.identity.region == region and node.is_usable() and node.round_trip),
            default=float("inf"),
        )

    async def run_monitor(self) -> None:
        """Do all time-driven work until canceled."""
        previous_tick_at = earlier_tick_at = slept_at = followed_at = time.monotonic()
        while True:
            now, is_busy = time.monotonic(), self._new_call_count > 0 or any(node.attempts for node in self.nodes)
            if self.connection_waiters and self.select_node(self.nodes):
                self.connection_waiters.wake_all()
            self._end_backoffs(is_busy or bool(self.connection_waiters))
            self._new_call_count, tick_duration = 0, min(now - slept_at, _MAX_TICK_DURATION)
            self._total_tick_duration += tick_duration
            for waiters in (self.connection_waiters, self.call_limiter.waiters):
                is_busy = is_busy or bool(waiters)
                waiters.advance_time(tick_duration)
            connected_nodes = [node for node in self.nodes if node.is_connected]
            for node in connected_nodes:
                # If the event loop was blocked before the previous tick, it has since read what had arrived.
                node.measure_delays(previous_tick_at)
                node.check_timeouts(now, earlier_tick_at, is_busy)
            for node in connected_nodes:
                if node.is_stalled:
                    self._hedge_attempts(node, now)
            if now - followed_at >= _FOLLOW_INTERVAL:
                followed_at = now
                for node in connected_nodes:
                    self._follow_groups(node)
            earlier_tick_at, previous_tick_at = previous_tick_at, now
            self.nodes.append(self.nodes.pop(0))  # Among equal nodes, the first gets the calls of a tick as one batch.
            if not is_busy:
                self._monitor_signal.clear()
                timer = asyncio.get_running_loop().call_later(_IDLE_TICK_INTERVAL, self._monitor_signal.set)
                await self._monitor_signal.wait()
                timer.cancel()
            slept_at = now if is_busy else time.monotonic()
            await asyncio.sleep(TICK_INTERVAL)

    def _end_backoffs(self, is_busy: bool) -> None:
        """Redial the nodes for which calls have a use, so that the rate of redials follows the load and not the number of clients."""
        for node in self.nodes:
            if not node.is_connected and is_busy:
                node.call_count_since_failure += self._new_call_count
                has_local = any(other.is_usable() and not other.is_stalled and not other.is_fallback for other in self.nodes)
                if not has_local or node.call_count_since_failure >= _CALLS_PER_REDIAL:
                    node.probe.end_backoff()

    def _hedge_attempts(self, stalled: Node, now: float) -> None:
        # While the node works, whatever delays its results would delay those of a fallback too.
        may_use_fallback = stalled.is_fallback or not stalled.is_usable()
        candidates = [node for node in self.nodes if node.is_usable() and not node.is_stalled and (may_use_fallback or not node.is_fallback)]
        if not candidates:
            return
        standby = next((node for node in candidates if node.identity.name == stalled.identity.standby_name), None)
        for attempt in stalled.attempts.values():
            call = attempt.call
            # The standby gets a copy of a stamped write's result, but not before that is due.
            if attempt.is_hedged or standby and not call.is_read_only and (attempt.due_at or now) > now:
                continue
            untried_nodes = [node for node in candidates if node not in call.tried_nodes]
            if target := standby if standby in untried_nodes else self.select_node(untried_nodes):
                if not self.hedge_budget.take_token():
                    return
                attempt.is_hedged = True
                target.start_attempt(call, is_hedge=target is standby)
