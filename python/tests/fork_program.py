"""Commits before and after forks. The arguments are an endpoint and the files of grpc.ssl_channel_credentials."""

import asyncio
import multiprocessing
import sys
import unittest
from collections.abc import Callable
from pathlib import Path

import grpc
from forestamp import AsyncClient, Client, Options, Txn

ENDPOINTS = sys.argv[1:2]
OPTIONS = Options(credentials=grpc.ssl_channel_credentials(*(Path(path).read_bytes() for path in sys.argv[2:])), attempt_timeout=60, max_attempts=100)


def increment_counter() -> Client:
    with Client(ENDPOINTS, OPTIONS) as client:
        client.commit(Txn().add("forks", 1))
    return client


async def require_refusal() -> None:
    with unittest.TestCase().assertRaisesRegex(RuntimeError, "forked while a client was open"):
        AsyncClient(ENDPOINTS, OPTIONS)


def run_child(target: Callable[[], object]) -> None:
    child = multiprocessing.get_context("fork").Process(target=target)
    child.start()
    child.join(120)
    child.kill()
    assert child.exitcode == 0, f"the exit code of the child is {child.exitcode}"


if __name__ == "__main__":
    for _ in range(3):
        closed_client = increment_counter()
        run_child(increment_counter)
    with Client(ENDPOINTS, OPTIONS) as open_client:
        open_client.get("forks")
        run_child(lambda: asyncio.run(require_refusal()))
        open_client.commit(Txn().add("forks", 1))
