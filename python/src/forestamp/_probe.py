"""TCP connection attempts without gRPC, which leaks memory and starts threads for its failed ones.

They run on their own thread, because a busy event loop or default executor would make them time out.
"""

import asyncio
import contextlib
import random
import re
import socket
import threading
from collections.abc import AsyncIterator

_ADDRESS_PATTERN = re.compile(r"(\[.+\]|[^:/]+):(\d+)")


async def probe_address(address: str, timeout: float, retry_delay: float) -> AsyncIterator[str]:
    """Yield the cause of each failed attempt, until address accepts a TCP connection within timeout seconds."""
    if not (match := _ADDRESS_PATTERN.fullmatch(address)):
        return  # Only gRPC can resolve a target such as dns:///host:port.
    host, port, loop, is_canceled = match[1].strip("[]"), int(match[2]), asyncio.get_running_loop(), threading.Event()
    outcomes: asyncio.Queue[str | None] = asyncio.Queue()
    retry_permits = threading.Semaphore(0)  # It limits outcomes to one element while the event loop is stopped.

    def run_attempts() -> None:
        with contextlib.suppress(RuntimeError):  # The event loop was closed before the client.
            while True:
                cause = _open_connection(host, port, timeout)
                loop.call_soon_threadsafe(outcomes.put_nowait, cause)
                if cause is None:
                    return
                retry_permits.acquire()
                if is_canceled.wait(random.uniform(0.5, 1.5) * retry_delay):
                    return

    threading.Thread(target=run_attempts, name="forestamp-probe", daemon=True).start()
    try:
        while (outcome := await outcomes.get()) is not None:
            retry_permits.release()
            yield outcome
    finally:
        is_canceled.set()
        retry_permits.release()


def _open_connection(host: str, port: int, timeout: float) -> str | None:
    try:
        socket.create_connection((host, port), timeout).close()
    except TimeoutError:
        return f"no TCP connection within {timeout} s"
    except (OSError, OverflowError, ValueError) as error:
        return str(error)
    return None
