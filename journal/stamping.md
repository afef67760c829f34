# Headroom, lateness and pauses

## Problem

A stamp needs a margin for jitter, and the two targets pull it apart. The median may be 1.15 round trips, which for the farthest
region leaves 28 ms for margin, fsync and ticks together. But while one replica is paused, a single late attempt sends its slot
to the slow path and holds every later slot of the group. With jitter of up to 20 ms on 27 critical links, a margin of 15 ms
gives by calculation two or three such events in a run of `exchange.toml`, and each delays hundreds of trades where 14 are allowed.

The nearest region has a second problem. With its local replica paused, message delays alone are 195 ms of the 225 ms allowed.

## Steps

Worst region of single runs on a 32-core host. "Noisy" marks runs in which the host's processors were taken away for about 50 s or
more in total, in stalls of tens of milliseconds.

| Step | calm median | exchange median | exchange p99.99 | pauses p99.99 |
| --- | --- | --- | --- | --- |
| Margin of twice the jitter plus 2 ms | 1.137 | 1.176 | 1.66 | not run |
| Watermarks, close delay, votes before execution | 1.085 | 1.105 | 1.60 | 1.57 |
| The standby relays a paused coordinator's batch | not run | 1.120 | 2.84 (noisy) | 2.82 (noisy) |
| Results copied to two standbys; clients avoid a resumed node | 1.074 (with TLS) | 1.094 | 1.62; other regions 1.32 to 1.50 | 2.72 (noisy) |
| Stamps in a flush of their own | not run | not run | not run | 1.83 (noisy) |
| Margin after a gap measured in time, not slots | not run | not run | not run | 2.77 (noisy) |

`docs/performance.md` has the current figures, which also include re-stamping at once after a stall.

The changes in the second row were made together. The trace separates them in part: the mean headroom in `exchange.toml` fell from
107.4 to 87.6 ms while the vote wait rose only from 84.6 to 86.6 ms, and region 0, which the close delay serves, gained 0.16 in
its median against 0.07 for region 4, which it does not.

## What failed

- **Watermarks made a pause everyone's problem for 24 ms.** The farthest replicas waited out the paused coordinator's timeout,
  just when its region needed their votes. Hence the relay, after which the usual peak at a pause fell from 1.45-1.53 to 1.43-1.46.
- **The relay made short stalls worse.** On a noisy host it fired once a second per node. A coordinator that had stalled between
  reading its clock and writing its frames then found two replicas closed: 159 slow decisions in one run, counted over all replicas.
  Stamping in a flush of its own brought that to 135, and making sure that every gap which triggers a relay also triggers a margin
  brought it to 70. It is not 0, and such stalls are the main cause of the remaining misses.
- **Sampling delay when a frame is handled** counted the receiver's own stalls as jitter, although they cannot make an attempt
  late. The margin in `calm.toml` was 15 ms for 1 ms of jitter.
- **Picking the region with the largest total distance for the close delay** picks South America, whose votes region 0 needs last.
  It takes a search over the actual floor; on this matrix that gives Asia-Pacific 12 ms.

## Not tried

A remote replica could send a result before its slot is decided, valid if the decision equals its vote, with the votes going straight
to the coordinator. That would take the paused case from 1.3 to 1.0, at the price of speculative execution.

## Stalls on links with little jitter

`calm.toml` failed two of three runs (2.57, 1.57) while `clock_error.toml`, which has more jitter, passed all three. The watermark timeout
and the margin after a gap both followed the measured jitter, so on calm links they were shorter than a stall of the sender. The timeout now
has a floor of a quarter of the delay, and the margin of half the timeout. Two runs then gave 1.17. Neither was the first on its machine, as
both failures had been, and a run with only the first change failed at 2.45 on a shared host, so the gain is not established.

## Without watermarks

Everything above describes the first release. Watermarks let a busy coordinator stamp with a margin of 1.5 ms, because replicas waited
for it. That made every slot depend on every busy coordinator, and with 60 of them one is always late. They are gone, with the standby's
relay. In their place each batch takes two routes, and a coordinator that was late adds that lateness to its own margin.

The comparison is between whole releases, since watermarks need a frame from every coordinator to every far replica, which grid routing
no longer has. Worst region, single runs on a quiet 32-core host:

| | with watermarks (fc8c833) | without |
| --- | --- | --- |
| `calm.toml` median | 1.07 to 1.09 | 1.095 |
| `calm.toml` p99.99 | 1.17 in good runs, 2.57 in bad ones | 1.15 |
| `exchange.toml` median | 1.09 to 1.11 | 1.13 |
| `exchange.toml` p99.99 | about 1.45 in good runs, 1.8 to 2.8 in bad ones | 1.55 |
| 60 machines | misses the contract from 60,000 trades/s | p99.99 1.65 at 180,000 |

So the contract on slow machines cost up to 0.04 round trips at the median, and 0.1 in the tail of a quiet host with pauses.

In the simulator, by mutation: the second route takes the slowest trade past a paused relay from 2.56 to 0.93, and the margin from
lateness that of a habitually late coordinator from 2.30 to 1.53. Re-stamping on notices gains less than calculated, 2.49 to 2.33
instead of 2.1, because the new attempt also pays its margins. The close delay gains 0.09 for one region.
