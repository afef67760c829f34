# Restart lease

## Problem

`drain` succeeded on the last ready node, and `/readyz` was 200 during a rebuild. One StatefulSet per region restarts the same ordinal, and so the
same group, in every region. Stopping one group for 3 s failed 702 calls.

## Options

These were compared by argument; only the choice was built.

| Question | Option | Outcome |
| --- | --- | --- |
| What excludes a second restart? | A health check or probe | Five rollouts pass it at the same moment. |
| | A lease alone | It ignores a crashed peer, and its expiry would let a clock decide. |
| | Both, with the statuses collected between the read and the conditional write of the cluster state | Chosen. |
| Who ends the lease? | The command | It is gone by then: a `preStop` hook dies with its pod. |
| | The node, whenever it is healthy | It is still healthy between the grant and the drain. |
| | The node, if the lease names an earlier process | The process of an unreachable node is unknown. |
| | The node, once after each start or canceled drain | Chosen. It costs one read in group 0 per start. |

That one release can coincide with a new grant. So `drain` acquires the lease a second time once the node is drained, and the release checks
the node's health inside its update.

Draining first and then checking the peers again excludes a second restart too: with the lease disabled, five concurrent rollouts still never stopped two
replicas of a group (one run). The lease keeps those from draining and canceling in turn, and covers the region and a node that cannot be drained.

A node that is drained or down, and then restarts by itself, ends its lease although its rollout may still stop it. Stop a node right after `drain`.

## Two gaps in `status`

With only the files below `store/` stalled on all three replicas, 34 small writes/s committed for 27 s from memory, and every node was `healthy`.
With values of 900 KiB the buffers filled within 9 s and nothing committed. The replicas were then `unavailable` with a lag of about 100 ms at most, so
the first guess, a test of the execution lag, would have missed it. The summary now also needs a replica that admits requests or is drained, and
`store-stalled` watches the durable slot.
