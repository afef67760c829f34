# Descriptors, logs and shutdown

Three faults outside the protocol stopped nodes of the first release. `cmd/forestamp/server_test.go` reproduces each.

**Idle connections took every descriptor,** and the next log segment or table could not be opened. Retrying on `EMFILE`, as on
`ENOSPC`, would only turn the exit into a stall, so every consumer now has a share of the limit: tables, peer handshakes, rotating
peer connections and clients.

| at the clients' bound | result |
| --- | --- |
| Stop accepting (`netutil.LimitListener`) | Idle connections lock out all others, and health checks hang in the backlog. |
| Close the new connection | The same lock-out, with a faster error. |
| **Close an idle connection, else the new one** | Chosen. A client whose idle connection is closed reconnects. |

The limiter does not wrap connections: grpc-go sets `TCP_USER_TIMEOUT` only on a `*net.TCPConn`, and a wrapper would add a clock read
to every read and write. It reads the idle time from `TCP_INFO` for at most 64 connections, and only at the bound.

**The log could kill or block the process.** The Go runtime exits on `EPIPE` from descriptors 1 and 2 unless `SIGPIPE` is ignored.
A full pipe blocked whichever goroutine logged. `O_NONBLOCK` was rejected, because the flag is shared with every other writer of the
pipe and splits records. A bounded queue now takes all records, including the final error message. A panic's stack trace goes
directly to descriptor 2, which [is reopened](bugs/crash_hangs_on_full_pipe.md) for that.

**A silent connection delayed exit by 30 s.** Both `Stop` and `GracefulStop` of grpc-go wait for connections that are still in their
handshake, whose timeout is 120 s. The limiter knows every socket, so the server closes them itself. The timeout that blames the disk
now starts after that.
