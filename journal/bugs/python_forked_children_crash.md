# Forked children crashed if their parent had used and closed a Python client

**Found by** an independent, model-run test of the clients.

**Symptom.** When several children used their own clients at once, most died of SIGSEGV or hung. So could a parent that opened another client.

**Cause.** In grpcio 1.51.1, the `epoll1` engine creates its epoll set once, and its shutdown function is empty (`ev_epoll1_linux.cc`). All
processes shared that set and received each other's events, which hold pointers. Version 1.54.3 also crashed; 1.62.2, 1.71.0 and 1.80.0 did not.

**Fix.** With a grpcio before 1.62, importing the client sets `GRPC_POLL_STRATEGY=poll` unless the variable is set. That engine keeps no
descriptor. `GRPC_ENABLE_FORK_SUPPORT` is no alternative: its handlers do nothing once gRPC has shut down (`fork_posix.cc`).

**Cost.** With those versions, the program's other gRPC channels and its subprocesses also use `poll`, and a program that has used gRPC before
the import keeps `epoll1`. In four alternating runs on a loaded host, 1,000 tasks committed 7,250 to 8,350 writes/s instead of 8,027 to 8,967.
The latter runs also had the earlier [probe](python_probe_needs_executor.md).

**Test.** `test_forked_children_and_their_parent_use_clients_concurrently`.
