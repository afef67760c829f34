from __future__ import annotations

import asyncio
import functools
import os
import sys
import threading
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Generator, Iterable, Iterator, Sequence
from typing import TypeVar
from datetime import datetime
from uuid import UUID

from ._async_client import AsyncClient
from ._fork import check_process
from ._options import Options
from ._result import Result, Row
from ._txn import Txn, list_keys
from ._update import build_update, draw_conflict_delay
from ._watch import WatchBatch

_T = TypeVar("_T")
_loop_lock = threading.Lock()


@functools.cache
def _start_loop(process_id: int) -> asyncio.AbstractEventLoop:
    """Return the event loop of all blocking clients. process_id is the cache key, since a fork copies no thread."""
    loop = asyncio.new_event_loop()
    threading.Thread(target=loop.run_forever, name="forestamp", daemon=True).start()
    return loop


def _wait_for_result(work: Awaitable[_T]) -> _T:
    async def await_work() -> _T:
        return await work

    if sys.is_finalizing():  # Daemon threads have stopped, so the wait would never end.
        raise RuntimeError("the interpreter is shutting down; use a Client from an atexit handler at the latest")
    check_process()
    with _loop_lock:
        loop = _start_loop(os.getpid())
    return asyncio.run_coroutine_threadsafe(await_work(), loop).result()


class Client:
    """A blocking client with the methods of AsyncClient. Threads can share it."""

    def __init__(self, endpoints: Sequence[str], options: Options = Options()) -> None:
        async def create_client() -> AsyncClient:
            return AsyncClient(endpoints, options)

        self._options = options
        self._client = _wait_for_result(create_client())

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def close(self) -> None:
        """See AsyncClient.close."""
        if not sys.is_finalizing():
            _wait_for_result(self._client.close())

    def create_request_id(self) -> UUID:
        """See AsyncClient.create_request_id."""
        return _wait_for_result(self._client.create_request_id())

    def commit(self, transaction: Txn, request_id: UUID | None = None) -> Result:
        """See AsyncClient.commit."""
        return _wait_for_result(self._client.commit(transaction, request_id))

    def get(self, key: str) -> Row | None:
        """See AsyncClient.get."""
        return _wait_for_result(self._client.get(key))

    def get_many(self, keys: Iterable[str]) -> list[Row | None]:
        """See AsyncClient.get_many."""
        return _wait_for_result(self._client.get_many(list_keys(keys)))  # A generator must run in this thread.

    def update(self, keys: Iterable[str], modify: Callable[[list[Row | None], Txn], object]) -> Result:
        """See AsyncClient.update. modify runs in the calling thread, so it may use this client."""
        keys = list_keys(keys)
        while True:
            result = self.commit(build_update(keys, self.get_many(keys), modify))
            if (delay := draw_conflict_delay(result, len(keys), self._options)) is None:
                return result
            time.sleep(delay)

    def put(self, key: str, value: str | bytes) -> int:
        """See AsyncClient.put."""
        return _wait_for_result(self._client.put(key, value))

    def delete(self, key: str) -> bool:
        """See AsyncClient.delete."""
        return _wait_for_result(self._client.delete(key))

    def scan(
        self, prefix: str, start_after: str = "", page_size: int = 1000, *, end_before: str = "", reverse: bool = False, keys_only: bool = False
    ) -> Iterator[Row]:
        """See AsyncClient.scan."""
        rows = self._client.scan(prefix, start_after, page_size, end_before=end_before, reverse=reverse, keys_only=keys_only)
        while row := _wait_for_result(anext(rows, None)):
            yield row

    def watch(
        self, after: str | datetime | None = None, key_patterns: Sequence[str] = (), split_index: int = 0, split_count: int = 0
    ) -> Generator[WatchBatch, None, None]:
        """See AsyncClient.watch."""

        def iterate_batches(batches: AsyncIterator[WatchBatch]) -> Generator[WatchBatch, None, None]:
            while True:  # The event loop closes batches once it is unreferenced.
                yield _wait_for_result(anext(batches))

        return iterate_batches(self._client.watch(after, key_patterns, split_index, split_count))  # This call fixes the default start.
