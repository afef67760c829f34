"""Lookups and TCP connection attempts without gRPC, which leaks memory and starts threads for its failed ones.

They run on their own thread, because a busy event loop or default executor would make them time out.
"""

import asyncio
import contextlib
import ipaddress
import os
import random
import re
import selectors
import socket
import threading
import time
from collections.abc import Callable

from ._resolver import Resolver, SocketAddress

_ADDRESS_PATTERN = re.compile(r"(\[.+\]|[^:/]+):(\d+)")
# The next IP address of a host is dialed after this time, as in RFC 8305.
_ATTEMPT_DELAY = 0.25
# The bounds of the backoff, which keeps the idle clients of a restarted node from connecting at once.
MIN_REDIAL_DELAY = 0.1
_MAX_REDIAL_DELAY = 8.0


class Probe:
    """Finds the gRPC target at which an address accepts TCP connections."""

    def __init__(self, address: str) -> None:
        self._address, self._redial_signal = address, threading.Event()
        match = _ADDRESS_PATTERN.fullmatch(address)  # Only gRPC can resolve a target such as dns:///host:port.
        self._resolver = Resolver(match[1].strip("[]"), int(match[2])) if match else None
        self.has_host_name = self._resolver is not None and not _is_ip_address(self._resolver.host)
        self._last_address: SocketAddress | None = None
        self._failed_address: SocketAddress | None = None

    def share_resolver(self, other: "Probe") -> None:
        """Use the lookups of other, a probe of the same address, and thus its last known IP addresses."""
        self._resolver = other._resolver

    def record_handshake_failure(self) -> None:
        """Start the next dials after the last target. The kernel of a paused node accepts connections, and so does a proxy."""
        self._failed_address = self._last_address

    def end_backoff(self) -> None:
        self._redial_signal.set()

    async def find_target(self, timeout: float, record_failure: Callable[[str], None]) -> str:
        """Return once a connect has succeeded within timeout seconds, which exclude the lookup."""
        if not self._resolver:
            return self._address
        loop, is_canceled, redial_signal = asyncio.get_running_loop(), threading.Event(), self._redial_signal
        outcomes: asyncio.Queue[SocketAddress | str] = asyncio.Queue()
        retry_permits = threading.Semaphore(0)  # It limits outcomes to one element while the event loop is stopped.

        def run_attempts(resolver: Resolver) -> None:
            max_delay = MIN_REDIAL_DELAY
            with contextlib.suppress(RuntimeError):  # The event loop was closed before the client.
                while not is_canceled.is_set():
                    outcome = _try_addresses(resolver, self._failed_address, timeout)
                    redial_signal.clear()
                    loop.call_soon_threadsafe(outcomes.put_nowait, outcome)
                    if not isinstance(outcome, str):
                        return
                    retry_permits.acquire()
                    if not is_canceled.wait(random.uniform(0.5, 1.5) * MIN_REDIAL_DELAY):
                        redial_signal.wait(random.uniform(0.5, 1) * (max_delay - MIN_REDIAL_DELAY))
                    max_delay = min(2 * max_delay, _MAX_REDIAL_DELAY)

        threading.Thread(target=run_attempts, args=(self._resolver,), name="forestamp-probe", daemon=True).start()
        try:
            while isinstance(outcome := await outcomes.get(), str):
                record_failure(outcome)
                retry_permits.release()
        finally:
            is_canceled.set()
            redial_signal.set()
            retry_permits.release()
        self._last_address = outcome
        return outcome.format_target() if self.has_host_name else self._address


def _is_ip_address(host: str) -> bool:
    try:
        ipaddress.ip_address(host)
    except ValueError:
        return False
    return True


def _try_addresses(resolver: Resolver, failed_address: SocketAddress | None, timeout: float) -> SocketAddress | str:
    """Return an address that accepts a connection, or the cause of the failure."""
    try:
        addresses = resolver.resolve_addresses()
        first_index = addresses.index(failed_address) + 1 if failed_address in addresses else 0
        return _find_reachable_address(addresses[first_index:] + addresses[:first_index], timeout)
    except (OSError, OverflowError, ValueError, RuntimeError) as error:  # The last is a thread that cannot start.
        return str(error)


def _find_reachable_address(addresses: list[SocketAddress], timeout: float) -> SocketAddress:
    """Start each connect _ATTEMPT_DELAY after the previous one, or when any has failed."""
    untried, failure = list(addresses), OSError("the host has no address")
    with contextlib.ExitStack() as sockets, selectors.DefaultSelector() as selector:
        while untried or selector.get_map():
            if untried:
                address, deadline = untried.pop(0), time.monotonic() + timeout
                try:
                    connection = sockets.enter_context(socket.socket(address.family))
                    connection.setblocking(False)
                    with contextlib.suppress(BlockingIOError):
                        connection.connect(address.value)
                except OSError as error:
                    failure = error
                    continue
                selector.register(connection, selectors.EVENT_WRITE, (connection, address))
            events = selector.select(_ATTEMPT_DELAY if untried else max(deadline - time.monotonic(), 0))
            if not events and not untried:
                raise TimeoutError(f"no TCP connection within {timeout} s")
            for key, _ in events:
                connection, address = key.data
                if not (code := connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return address
                selector.unregister(connection)
                failure = OSError(code, os.strerror(code))
    raise failure
