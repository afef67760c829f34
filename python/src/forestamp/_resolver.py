"""Lookups that no connection timeout cancels, since one takes 5 s for each name server that is down."""

import socket
import threading
import time
from typing import NamedTuple

# A result is reused for this time, so that redials do not load the name servers.
_MIN_LOOKUP_INTERVAL = 1.0
# After this time from the start of a lookup, the previous addresses are used.
_MAX_LOOKUP_WAIT = 0.25


class SocketAddress(NamedTuple):
    family: int
    value: tuple[str, int] | tuple[str, int, int, int]

    def format_target(self) -> str:
        ip, port = socket.getnameinfo(self.value, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)
        return f"[{ip}]:{port}" if self.family == socket.AF_INET6 else f"{ip}:{port}"


class Resolver:
    """Keeps the addresses of the last answer while the name servers are slow or fail. Threads can share it."""

    def __init__(self, host: str, port: int) -> None:
        self.host, self._port = host, port
        self._addresses: list[SocketAddress] = []
        self._lookup: threading.Thread | None = None
        self._lock = threading.Lock()
        self._failure, self._started_at, self._finished_at = "", 0.0, 0.0

    def resolve_addresses(self) -> list[SocketAddress]:
        """Return at least one address, or raise OSError."""
        with self._lock:
            if not self._lookup or not self._lookup.is_alive() and time.monotonic() - self._finished_at >= _MIN_LOOKUP_INTERVAL:
                lookup = threading.Thread(target=self._run_lookup, name="forestamp-lookup", daemon=True)
                lookup.start()
                self._lookup, self._started_at = lookup, time.monotonic()
        self._lookup.join(max(self._started_at + _MAX_LOOKUP_WAIT - time.monotonic(), 0) if self._addresses else None)
        if not (addresses := self._addresses):
            raise OSError(f"lookup of {self.host}: {self._failure}")
        return addresses

    def _run_lookup(self) -> None:
        try:
            self._addresses = [SocketAddress(family, value) for family, *_, value in socket.getaddrinfo(self.host, self._port, type=socket.SOCK_STREAM)]
        except (OSError, OverflowError, ValueError) as error:
            self._failure = str(error)
            if isinstance(error, socket.gaierror) and error.errno == socket.EAI_NONAME:  # Its address may belong to another machine by now.
                self._addresses = []
        self._finished_at = time.monotonic()
