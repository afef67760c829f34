"""The bound on the calls that a client runs at once."""

import asyncio
from collections import OrderedDict

MAX_IN_FLIGHT_COUNT = 4096


class CallLimiter:
    """A FIFO semaphore with a timeout. Before Python 3.12, asyncio.wait_for adds a task per waiter and can lose a cancellation."""

    def __init__(self) -> None:
        self._free_count = MAX_IN_FLIGHT_COUNT
        self._waiters: OrderedDict[asyncio.Event, None] = OrderedDict()

    async def acquire_slot(self, timeout: float) -> bool:
        """Return whether a slot was acquired within timeout seconds."""
        if self._free_count:
            self._free_count -= 1
            return True
        waiter = asyncio.Event()
        self._waiters[waiter] = None
        timer = asyncio.get_running_loop().call_later(timeout, waiter.set)
        try:
            await waiter.wait()
            return waiter not in self._waiters
        except asyncio.CancelledError:
            if waiter not in self._waiters:
                self.release_slot()
            raise
        finally:
            timer.cancel()
            self._waiters.pop(waiter, None)

    def release_slot(self) -> None:
        """Transfer a slot to the oldest waiter, or else free it."""
        if self._waiters:
            self._waiters.popitem(last=False)[0].set()
        else:
            self._free_count += 1
