# Hot accounts that trade with each other

## Problem

A report waits for the attempts ahead of it, and those wait for other groups' reports. When hot accounts of two groups trade with
each other, every such trade costs one network hop in series. `hot_accounts.toml` has 5,000 of them a second, and a hop with its
event loop ticks takes about a millisecond. The baseline, which has no remedy, completed 1,474 of 20,000 trades/s.

## Options

Single runs of `hot_accounts.toml`; `alternatives.md` has the commits.

| Design | Worst median | Worst p99.99 | CPU per trade |
| --- | --- | --- | --- |
| Baseline, reports only | no result | no result | |
| **One evaluator per region** | 1.101 | 1.333 | 689 µs |
| Mirroring to every node of the region | 1.102 | 1.318 | 716 µs |

They are equal with three groups. Mirroring repeats the work on every node of a region, so its cost grows with the cluster, and the
evaluator stays. The baseline row also lacks the later CPU work, so it overstates the evaluator's own gain.

## What to share

The first rule shared every attempt that was behind two others or had waited 3 ms. Under overload that was half of all attempts,
and for a single hot account it is useless, because the counterparties' reports are there already. Now an attempt is shared only if
another group has reported for its slot but not for it, which means that it is blocked there too, and only once four are. In the
same overload, that and the bound on work per flush cut sharing from 52% of attempts to 5%.

## Reads

Reads first queued like writes. In `scenarios/extra/read_heavy.toml` (20,000 reads/s of up to 16 popular keys) they formed chains
across groups, and 5,549 trades were refused. Two reads do not conflict, so the queue is now a reader-writer lock: no refusal, and a
p99.99 of 1.97 in a single run. A write still waits until every earlier read is resolved, which is what strictness needs.

## One account that every trade credits

`scenarios/extra/fee_account.toml` offers 50,000 trades/s. Two runs completed 27,593 and 25,294, and refused the rest. Counterparties
recur within a slot or two, so about half of all attempts are shared, and the evaluator's node, which is also a replica, had its
event loop busy for about 85% of the run. The 50,000/s target is missed. The next step would be to let a credit, whose outcome depends on
the balance only through overflow, report without waiting for the queue; it needs its own argument for strictness and was not built.

## When to share again

Sharing was repeated only when the oldest shared attempt made no progress. But a chain that the evaluator has lost still advances, one hop
per trade. In one run of `exchange.toml` a single region was slow throughout (median 1.20, p99.99 2.28), which fits that, although the cause
was not confirmed. Sharing now repeats unless derived reports arrive. The three runs since did not show the pattern.

## Lost chains

With the evaluator as a role of its own, 60 machines still collapsed: after a burst to 330,000 trades/s for 3 s, execution lag grew by
0.75 s per second although little was admitted, and 1.6 million of 8 million trades were late. The first guess was the evaluator's CPU,
but profiles showed it mostly idle. The rate gave the cause away: 1,000 trades a second between the hot accounts, at 4 ms a hop, is a quarter
of real time. The chain was advancing hop by hop, so the evaluator had lost it. A dump of each replica's oldest task found five ways:

| Cause | Remedy |
| --- | --- |
| A report derived by the previous evaluator was not forwarded to the new one | Only the current evaluator's own reports are not forwarded. |
| Any derived report postponed resharing, also one of an unrelated short chain | Only those that resolve the oldest slots count. |
| A full window of newer tasks kept out the older task that they waited for | A task older than the newest shared one is always shared. |
| Substitutes' tasks waited for reports that nobody forwarded, stayed 4 s and displaced the live chain | Substitutes forward derived reports. Replicas say what they have executed, and the evaluator forgets exactly that. |
| A task waited for one predecessor while the result of an older one expired | It waits for the oldest first. |

The first three, with the limit on a spreading backlog (`overload.md`), took the same burst to no late trade and a maximum of 2.22. They were
not measured apart. The last two were found with a node down, where a change of evaluator cured at once what resharing had not in 2 s.

`fee_account.toml`, which the first release missed by half, passes since the roles were split: p99.99 1.30 at 50,000 trades/s, in one run.
The commuting credit was therefore not built.
