"""Under gevent's monkey patching, threads are greenlets, and gRPC's blocking waits would stop them all."""

import functools
import importlib
import sys

from ._fork import grpc_objects


def adapt_grpc_to_gevent() -> None:
    """If gevent has patched threading, let gRPC wait on gevent's pool of native threads. Call it before each new channel."""
    monkey = sys.modules.get("gevent.monkey")
    if monkey and monkey.is_module_patched("threading"):
        # Each stream occupies a thread of that pool, which also serves the program's lookups.
        pool = sys.modules["gevent"].get_hub().threadpool
        pool.maxsize = max(pool.maxsize, _initialize_grpc() + len(grpc_objects) + 1)


@functools.cache
def _initialize_grpc() -> int:
    """Return the initial size of the pool."""
    importlib.import_module("grpc.experimental.gevent").init_gevent()
    return int(sys.modules["gevent"].get_hub().threadpool.maxsize)
