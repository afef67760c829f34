"""The stream to one node, and the measurement of its delays. Times are those of time.monotonic."""

from __future__ import annotations

import asyncio
import contextlib
import random
import time
from collections import OrderedDict, deque
from dataclasses import dataclass, field
from uuid import UUID

from ._cluster_selection import ClusterSelection
from ._options import Options
from ._probe import MIN_REDIAL_DELAY, Probe
from ._stream import Stream
from .v1 import forestamp_pb2 as pb

# A node is stalled when a pong or an acknowledgement takes _MAX_STAMP_DELAY longer than
# its round trip, or when its next result is _MAX_RESULT_DELAY overdue.
_MAX_STAMP_DELAY = 0.025
_MAX_RESULT_DELAY = 0.02
# It is unusable when the former takes another commit latency, and at least _MIN_LATE_DELAY.
_MIN_LATE_DELAY = 0.1
_BUSY_PING_INTERVAL = 0.25
_IDLE_PING_INTERVAL = 10.0
_CONNECTION_TIMEOUT = 3.0
# It doubles this often for handshakes that time out. A node with a backlog would otherwise finish only those whose client has left.
_MAX_HANDSHAKE_TIMEOUT_SHIFT = 2
# The slowest rate that a node accepts.
_MAX_TRANSFER_TIME_PER_BYTE = 5.0 / (1 << 20)
_MAX_OUTPUT_BYTES: dict[str | None, int] = {"get": 1 << 20, "scan": 8 << 20}
# The delay doubles up to this while an address accepts TCP connections but sends no message.
_MAX_RECONNECT_DELAY = 1.0
# The distance from the cluster time at which an ID is replaced.
MAX_ID_SKEW = 10.0
_BATCH_BYTES = 64 << 10


@dataclass(eq=False)
class Call:
    """One transaction, across its attempts."""

    request: pb.CommitRequest
    is_read_only: bool
    may_have_applied: bool
    """Set for good once a send has ended without a statement that it had no effect."""
    id_clock_offset: float = float("inf")
    """The Node.clock_offset with which the client created the request ID."""
    attempts: dict[Node, Attempt] = field(default_factory=dict)
    """Those that have not ended."""
    tried_nodes: list[Node] = field(default_factory=list)
    outcomes: asyncio.Queue[pb.CommitResponse | pb.Error] = field(default_factory=asyncio.Queue)

    def estimate_transfer_bytes(self) -> int:
        """Return about the most that the request and its reply, which repeats the keys, can have."""
        request_bytes: int = self.request.ByteSize()
        return 2 * request_bytes + sum(_MAX_OUTPUT_BYTES.get(operation.WhichOneof("kind"), 0) for operation in self.request.operations)

    def convert_id_refusal(self, error: pb.Error, cluster_time: float) -> pb.Error:
        """Return error, or a retryable one if it refuses the time in an ID that the client may still replace."""
        if self.may_have_applied:
            return error
        is_ahead = error.code == pb.Error.INVALID and (UUID(self.request.request_id).int >> 80) / 1000 - cluster_time > MAX_ID_SKEW
        if not is_ahead and not error.not_attempted:
            return error
        self.id_clock_offset = float("inf")
        return pb.Error(code=pb.Error.UNAVAILABLE, outcome=pb.Error.NOT_COMMITTED, message="the client's estimate of the cluster time was wrong")


@dataclass(eq=False)
class Attempt:
    """One send of a call."""

    call: Call
    tag: int
    is_hedge: bool
    initial_write_wait: float
    """Node._total_write_wait at its start."""
    started_at: float = field(default_factory=time.monotonic)
    due_at: float | None = None
    """When its result is expected, once it is stamped."""
    is_sent: bool = False
    is_hedged: bool = False


class Node:
    def __init__(self, address: str, is_fallback: bool, options: Options, cluster: ClusterSelection, is_listed: bool = True) -> None:
        self.address, self.is_fallback, self._options, self._cluster = address, is_fallback, options, cluster
        self.is_listed = self.is_first_connection_pending = is_listed
        self.probe, self._handshake_timeout_count = Probe(address), 0
        self.target = address
        """The gRPC target of the last stream: address, or one of its IP addresses."""
        self.call_count_since_failure = 0
        """The calls that the client has routed since the last attempt to connect has failed."""
        self.identity = pb.Node()
        self.is_connected = self.is_lagging = self.is_unavailable = self.is_stalled = self.is_late = self.is_refused = self.is_untrusted = False
        self.connection_error = f"connection to {address}: no message yet"
        self.round_trip = self.commit_latency = self.clock_offset = 0.0
        self.attempts: OrderedDict[int, Attempt] = OrderedDict()
        self._unsent: deque[int] = deque()
        # The sent calls without a reply, by tag, including those whose attempt has ended.
        self._unanswered_calls: dict[int, Call] = {}
        # No attempt before the last two tags is unstamped, or is later than every result so far.
        self._next_tag = self._unstamped_tag = self._next_result_tag = 0
        self._heard_at = self._pinged_at = 0.0
        # The receiver has read every message that had arrived by this time.
        self._read_until = 0.0
        # A write is blocked if it lasts for more iterations than the event loop needs. Until an attempt
        # is sent, only such writes count towards its timeout, since the node causes no other delay.
        self._write_started_at: float | None = None
        self._is_write_blocked, self._total_write_wait = False, 0.0
        self._is_ping_unsent = self._is_pong_awaited = self.is_offset_confirmed = self._has_received = False
        self._has_output = asyncio.Event()

    def is_usable(self) -> bool:
        return self.is_connected and not self.is_unavailable and not self.is_late

    def start_attempt(self, call: Call, is_hedge: bool = False) -> None:
        call.attempts[self] = self.attempts[self._next_tag] = Attempt(call, self._next_tag, is_hedge, self._total_write_wait)
        call.tried_nodes.append(self)
        self._cluster.has_routed_call = True
        self._unsent.append(self._next_tag)
        self._next_tag += 1
        self._has_output.set()

    def end_attempt(self, attempt: Attempt, outcome: pb.CommitResponse | pb.Error) -> None:
        del self.attempts[attempt.tag], attempt.call.attempts[self]
        if isinstance(outcome, pb.Error) and outcome.outcome != pb.Error.NOT_COMMITTED and attempt.is_sent:
            attempt.call.may_have_applied = True
        attempt.call.outcomes.put_nowait(outcome)

    def measure_delays(self, at: float) -> None:
        """Update is_stalled and is_late. A late result counts only while no later call has one."""
        wait = at - self._pinged_at if self._is_pong_awaited else 0.0
        while self._unstamped_tag < self._next_tag:
            if (attempt := self.attempts.get(self._unstamped_tag)) and attempt.due_at is None:
                wait = max(wait, at - attempt.started_at)
                break
            self._unstamped_tag += 1
        while self._next_result_tag < self._next_tag and self._next_result_tag not in self.attempts:
            self._next_result_tag += 1
        attempt = self.attempts.get(self._next_result_tag)
        result_delay = at - attempt.due_at if attempt and attempt.due_at is not None else 0.0
        self.is_stalled = wait - self.round_trip > _MAX_STAMP_DELAY or result_delay > _MAX_RESULT_DELAY
        self.is_late = wait - self.round_trip > max(self.commit_latency, _MIN_LATE_DELAY)

    def check_timeouts(self, now: float, polled_since: float, is_busy: bool) -> None:
        """End the attempts that have timed out, and ping the node if that is due.

        The event loop has run enough iterations since polled_since to read a message that had arrived by then.
        """
        if self._heard_at < polled_since:
            self._read_until = max(self._read_until, polled_since)
        self._is_write_blocked = self._write_started_at is not None and self._write_started_at < polled_since
        timeout = self._options.attempt_timeout
        while (oldest := next(iter(self.attempts.values()), None)) and self._read_until - oldest.started_at >= timeout:
            if not oldest.is_sent and not self._is_write_blocked:
                break
            self.end_attempt(oldest, pb.Error(code=pb.Error.NO_RESULT, message=f"no reply from {self.address} within {timeout} s"))
        if not self._is_pong_awaited and now - self._pinged_at >= (_BUSY_PING_INTERVAL if is_busy else _IDLE_PING_INTERVAL):
            self._send_ping(now)

    def refresh_cluster_time(self, requested_at: float) -> bool:
        """Return whether clock_offset was recent at requested_at or is newer, and ping the node if not."""
        is_recent = self._heard_at >= requested_at - _BUSY_PING_INTERVAL
        if not is_recent and not self._is_pong_awaited:
            self._send_ping(time.monotonic())
        return is_recent

    def _send_ping(self, now: float) -> None:
        self._is_ping_unsent, self._is_pong_awaited, self._pinged_at = True, True, now
        self._has_output.set()

    async def maintain_connection(self) -> None:
        """Keep a stream open until canceled."""
        delay, is_probe_needed = MIN_REDIAL_DELAY, self.probe.has_host_name

        def record_probe_failure(cause: str) -> None:
            nonlocal delay
            delay, self._handshake_timeout_count, self.is_refused, self.is_untrusted = MIN_REDIAL_DELAY, 0, False, False
            self._record_failure(cause)

        while True:
            target, cause, self._has_received = self.address, "the client is closed", False
            if is_probe_needed:
                with contextlib.suppress(Exception):  # The probe is optional, and the stream reports a lasting cause.
                    target = await self.probe.find_target(_CONNECTION_TIMEOUT, record_probe_failure)
            try:
                await self._run_stream(target)
            except ConnectionError as error:
                cause = str(error)
            except Exception as error:  # Such as a thread that cannot start, which may be temporary too.
                cause = repr(error)
            finally:
                self._record_failure(cause)
                self._unsent.clear()
                self._unanswered_calls.clear()
                for attempt in list(self.attempts.values()):
                    self.end_attempt(attempt, pb.Error(code=pb.Error.UNAVAILABLE, message=self.connection_error))
            if not self._has_received:
                self.probe.record_handshake_failure()
            delay, is_probe_needed = MIN_REDIAL_DELAY if self._has_received else min(2 * delay, _MAX_RECONNECT_DELAY), True
            await asyncio.sleep(random.uniform(0.5, 1.5) * delay)

    def _record_failure(self, cause: str) -> None:
        self.is_connected, self.connection_error = False, f"connection to {self.address}: {cause}"
        self.is_first_connection_pending, self.call_count_since_failure = False, 0
        if not self._has_received:
            self._cluster.record_connection_failure(self.address)

    async def _run_stream(self, target: str) -> None:
        stream = Stream(self.address, target, self._options.credentials)
        self._heard_at, self.round_trip, self.target = time.monotonic(), 0.0, target
        tasks = [asyncio.create_task(work) for work in (self._run_receiver(stream), self._detect_silence(), self._run_sender(stream))]
        try:
            await next(asyncio.as_completed(tasks))
        finally:
            self.is_connected, self.is_refused, self.is_untrusted = False, stream.is_refused, stream.is_untrusted
            for task in tasks:
                task.cancel()
            stream.close()
            await asyncio.gather(*tasks, return_exceptions=True)

    async def _detect_silence(self) -> None:
        # It counts its own wake-ups, so that a blocked event loop does not count against the node.
        silent_time, interval = 0.0, _CONNECTION_TIMEOUT / 3
        while silent_time < _CONNECTION_TIMEOUT * 2**self._handshake_timeout_count or silent_time < self._get_transfer_timeout():
            heard_at, is_waiting = self._heard_at, self._is_pong_awaited or not self.is_connected
            await asyncio.sleep(interval)
            silent_time = silent_time + interval if is_waiting and heard_at == self._heard_at else 0.0
        if not self.is_connected:
            self._handshake_timeout_count = min(self._handshake_timeout_count + 1, _MAX_HANDSHAKE_TIMEOUT_SHIFT)
        raise ConnectionError(f"no message within {silent_time:g} s")

    def _get_transfer_timeout(self) -> float:
        """Return how long a pong may be queued behind the unanswered calls. gRPC does not report a message's progress."""
        byte_count = sum(call.estimate_transfer_bytes() for call in self._unanswered_calls.values())
        return min(_CONNECTION_TIMEOUT + round(byte_count * _MAX_TRANSFER_TIME_PER_BYTE), self._options.attempt_timeout)

    async def _run_sender(self, stream: Stream) -> None:
        while await self._has_output.wait():
            message, byte_count, timeout = pb.CommitStreamRequest(ping=self._is_ping_unsent), 0, self._options.attempt_timeout
            self._is_ping_unsent = False
            while self._unsent and byte_count < _BATCH_BYTES:
                if not (attempt := self.attempts.get(self._unsent.popleft())):
                    continue
                now = time.monotonic()
                attempt.started_at = max(attempt.started_at, now - (self._total_write_wait - attempt.initial_write_wait))
                remaining_time = attempt.started_at + timeout - now
                if remaining_time < timeout / 2:  # Under overload, such attempts would use the node and never finish in time.
                    cause = f"{self.address} did not accept the request within half of attempt_timeout"
                    self.end_attempt(attempt, pb.Error(code=pb.Error.OVERLOADED, message=cause))
                    continue
                call = message.calls.add(tag=attempt.tag, hedge=attempt.is_hedge, request=attempt.call.request)
                call.request.timeout_ms, attempt.is_sent = max(round(1000 * remaining_time), 1), True
                self._unanswered_calls[attempt.tag] = attempt.call
                byte_count += call.ByteSize()
            if not self._unsent:
                self._has_output.clear()
            if message.ping or message.calls:
                await self._write_message(stream, message)

    async def _write_message(self, stream: Stream, message: pb.CommitStreamRequest) -> None:
        self._write_started_at = started_at = time.monotonic()
        try:
            await stream.write_request(message)
        finally:
            if self._is_write_blocked:
                self._total_write_wait += time.monotonic() - started_at
            self._write_started_at, self._is_write_blocked = None, False

    async def _run_receiver(self, stream: Stream) -> None:
        async for message in stream:
            self._handle_message(message, time.monotonic())

    def _record_cluster_time(self, message: pb.CommitStreamResponse, now: float) -> None:
        """Update clock_offset. A message may have waited for any time, so only a pong gives an upper bound."""
        cluster_time = message.cluster_time_us / 1e6
        if not self.is_offset_confirmed or not self.is_connected and not message.unavailable:
            self.clock_offset, self.is_offset_confirmed = cluster_time - now, not message.unavailable
        elif not message.unavailable:  # The time of an unavailable node may include a step of its monotonic clock.
            self.clock_offset = max(self.clock_offset, cluster_time - now)
            if message.pong and self._is_pong_awaited:
                self.clock_offset = min(self.clock_offset, cluster_time - self._pinged_at)

    def _handle_message(self, message: pb.CommitStreamResponse, now: float) -> None:
        if message.HasField("node"):
            self.identity, self.is_first_connection_pending = message.node, False
            self._cluster.record_cluster_state(message.node)
            if self.is_listed:
                self._cluster.record_id(self.address, message.node.cluster_id, message.node.source_cluster_id)
        self._cluster.check_id(self.identity.cluster_id, message.unavailable)
        self._heard_at, self._has_received = now, True
        self._record_cluster_time(message, now)
        self.is_lagging, self.is_unavailable, self.commit_latency = message.lagging, message.unavailable, message.commit_latency_us / 1e6
        if not self.is_connected:
            self.is_connected, self.is_stalled, self.is_late, self._handshake_timeout_count = True, False, False, 0
            self._send_ping(now)
        if message.pong and self._is_pong_awaited:
            # The estimate rises slowly, so it follows a new route but not a pause.
            sample, self._read_until = now - self._pinged_at, max(self._read_until, self._pinged_at)
            self._is_pong_awaited, self.round_trip = False, min(sample, self.round_trip * 1.1 or sample)
        for acknowledgement in message.acknowledgements:
            for tag in range(acknowledgement.first_tag, acknowledgement.first_tag + acknowledgement.call_count):
                if attempt := self.attempts.get(tag):
                    attempt.due_at = now + acknowledgement.result_due_in_us / 1e6
        for reply in message.replies:
            self._unanswered_calls.pop(reply.tag, None)
            if attempt := self.attempts.get(reply.tag):
                # The result of a hedge may be a copy, which says nothing about earlier calls.
                if reply.HasField("response") and not attempt.is_hedge:
                    self._next_result_tag = max(self._next_result_tag, reply.tag + 1)
                outcome = reply.response if reply.HasField("response") else attempt.call.convert_id_refusal(reply.error, message.cluster_time_us / 1e6)
                self.end_attempt(attempt, outcome)
