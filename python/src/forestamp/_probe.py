"""A TCP connection attempt without gRPC, which leaks memory and starts threads for its failed ones."""

import asyncio
import re

_ADDRESS_PATTERN = re.compile(r"(\[.+\]|[^:/]+):(\d+)")


async def probe_address(address: str, timeout: float) -> str | None:
    """Return why address accepts no TCP connection within timeout seconds, or None if gRPC should connect to it."""
    if not (match := _ADDRESS_PATTERN.fullmatch(address)):
        return None  # Only gRPC can resolve a target such as dns:///host:port.
    task = asyncio.create_task(_open_connection(match[1].strip("[]"), int(match[2])))
    try:
        await asyncio.wait([task], timeout=timeout)
        return task.result() if task.done() else f"no TCP connection within {timeout} s"
    finally:
        task.cancel()


async def _open_connection(host: str, port: int) -> str | None:
    try:
        transport, _ = await asyncio.get_running_loop().create_connection(asyncio.Protocol, host, port)
        transport.close()
    except (OSError, OverflowError, ValueError) as error:
        return str(error)
    except RuntimeError:
        pass  # Once the main thread has ended, the executor that resolves names refuses work.
    return None
