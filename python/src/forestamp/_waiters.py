"""The calls that wait for a connection or for a slot. They use no CPU time while they wait."""

import asyncio
from collections import OrderedDict

MAX_IN_FLIGHT_COUNT = 4096


class WaitQueue:
    """A FIFO queue of tasks. Its timeout is measured on a clock that only advance_time moves."""

    def __init__(self, timeout: float) -> None:
        self.timeout = timeout
        self._now = self._restarted_at = 0.0
        self._start_times: OrderedDict[asyncio.Future[bool], float] = OrderedDict()

    def __bool__(self) -> bool:
        return bool(self._start_times)

    def add_waiter(self) -> asyncio.Future[bool]:
        """Return a future that becomes True at a wake-up, or False after the timeout."""
        waiter: asyncio.Future[bool] = asyncio.get_running_loop().create_future()
        self._start_times[waiter] = self._now
        waiter.add_done_callback(lambda _: self._start_times.pop(waiter, None))
        return waiter

    def wake_first(self) -> bool:
        """Return whether there was a waiter."""
        while self._start_times:
            if not (waiter := self._start_times.popitem(last=False)[0]).cancelled():
                waiter.set_result(True)
                return True
        return False

    def wake_all(self) -> None:
        while self.wake_first():
            pass

    def restart_timeouts(self) -> None:
        self._restarted_at = self._now

    def advance_time(self, duration: float) -> None:
        self._now += duration
        while self._start_times and max(next(iter(self._start_times.values())), self._restarted_at) + self.timeout <= self._now:
            if not (waiter := self._start_times.popitem(last=False)[0]).cancelled():
                waiter.set_result(False)


class CallLimiter:
    """A semaphore of MAX_IN_FLIGHT_COUNT slots."""

    def __init__(self, timeout: float) -> None:
        self.waiters, self._free_count = WaitQueue(timeout), MAX_IN_FLIGHT_COUNT

    async def acquire_slot(self) -> bool:
        """Return True with a slot, or False after the timeout."""
        if self._free_count:
            self._free_count -= 1
            return True
        waiter = self.waiters.add_waiter()
        try:
            return await waiter
        except asyncio.CancelledError:
            if not waiter.cancelled() and waiter.result():
                self.release_slot()
            raise

    def release_slot(self) -> None:
        """Transfer a slot to the oldest waiter, or else free it."""
        if not self.waiters.wake_first():
            self._free_count += 1
