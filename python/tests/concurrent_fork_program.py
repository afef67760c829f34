"""Commits in a parent and four forked children at once. The arguments are those of fork_program.py."""

import multiprocessing

from forestamp import Client, Txn
from fork_program import ENDPOINTS, OPTIONS


def increment_counter(client_count: int) -> None:
    for _ in range(client_count):
        with Client(ENDPOINTS, OPTIONS) as client:
            client.commit(Txn().add("concurrent forks", 1))


if __name__ == "__main__":
    increment_counter(1)
    children = [multiprocessing.get_context("fork").Process(target=increment_counter, args=(10,), daemon=True) for _ in range(4)]
    for child in children:
        child.start()
    increment_counter(10)
    for child in children:
        child.join(60)
    exit_codes = [child.exitcode for child in children]
    assert exit_codes == [0, 0, 0, 0], f"the exit codes of the children are {exit_codes}"
