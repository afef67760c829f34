"""Commits under gevent's monkey patching. The arguments are an endpoint and the files of grpc.ssl_channel_credentials."""

import importlib
import sys
from pathlib import Path

importlib.import_module("gevent.monkey").patch_all()

import grpc
from forestamp import Client, Options, Txn

CLIENT_COUNT = 30

gevent = importlib.import_module("gevent")
options = Options(credentials=grpc.ssl_channel_credentials(*(Path(path).read_bytes() for path in sys.argv[2:])), attempt_timeout=60, max_attempts=100)
clients = [Client(sys.argv[1:2], options) for _ in range(CLIENT_COUNT)]
gevent.joinall([gevent.spawn(client.commit, Txn().add("greenlets", 1)) for client in clients], raise_error=True)
pool = gevent.get_hub().threadpool
assert len(pool) < pool.maxsize, f"{len(pool)} tasks occupy the {pool.maxsize} threads of gevent's pool"
for client in clients:
    client.close()
