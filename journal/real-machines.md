# Real machines

## Problem

The goal is 180,000 trades/s for 10 minutes within the contract (p99.99 ratio at most 2.5, no refusals) on separate machines, then
with pauses and a lost region, then 360,000. **It was missed.** Nine groups met the contract at 80,000 trades/s. Twenty-two
completed 174,000 per second for 10 minutes, but refused 2.8% of the trades.

## Setup

Virtual machines (AMD EPYC, 4 GiB per core) in five sites with the round trips of `scenarios/calm.toml`, the product's emulation
off, and wall clocks set up to 47 ms wrong in either direction. Servers have 6 cores and a memory budget of 2 GiB (1.5 GiB with
3 groups). There are 5 load machines, or 10 from 20 groups on, with 8 cores each (4 with 3 groups). Each row below is one run.

The machines limit these figures in three ways:

- Links are tunnelled through user space on the machines' own cores. The tunnel takes about 2 cores, and its two busiest threads
  reach 80 to 100% at about 9,000 frames per second. A local round trip is then 4 to 8 ms instead of 1.5.
- Hosts are shared. At any time a few of 100 servers lose 0.5 to 3.3 of their 6 cores, and which ones changes within minutes.
  The runs with 9 and with 20 to 24 groups used the machines that had lost least before: 45 of 60, and 100 to 120 of 140.
- Speeds differ by up to a factor of 2 between machines.

Unless noted, accounts follow a Zipf exponent of 0.5, **less skewed than the 0.7 of the one-host scenarios**; see run 6.

## Runs

Two hot accounts means that 11% of their trades are with each other. Rates are in thousands of trades per second.

| run | groups | change | load | result |
| --- | --- | --- | --- | --- |
| 1 | 12 | none | 15, 30, 50; Zipf 0.7; two hot, 5 | p99.99 up to 3.4 at 15; collapse at 30; 21,000 frames/s and 1,473 sockets per node |
| 2 | 12 | kernel confirms losses; aligned stamps | 30, 45, 60; same | 6,400 frames/s; p99.99 up to 6.3 at 30; refusals at 60; two servers lost 2.5 and 3.3 cores |
| 3 | 9 | selected machines; Zipf 0.5 | 30, 50 | p99.99 4.4; only 74% on the fast path |
| 4 | 9 | **CUBIC instead of BBR**; no slow start after idle | 30, 50, 65, 80; two hot, 5 | **p99.99 1.71**, no refusals, 99.99% fast (`ramp_9_groups`) |
| 5 | 3 | final constants | 20 to 46; two hot, 5 | p99.99 at most 1.95 up to 40; 4.2 at 46 (`ramp_3_groups`) |
| 6 | 24 | | 120 to 220; Zipf 0.7; two hot, 10 | collapse during the warm-up, to under 10; the evaluator's loop was saturated |
| 7 | 24 | Zipf 0.5 | 180 at once; two hot, 10 | collapse, 25 to 90; the evaluator's input was 2 s late |
| 8 | 20 | period 32 ms | 60 to 180; two hot, 5 | refusals from about 120; hedges were up to 30% of the attempts; one server lost 3.3 cores |
| 9 | 23 | hedging threshold; bounded sharing | 90 to 180; two hot, 9 | almost no hedges; collapse at 180, to 30 to 60, with no recovery in 20 s |
| 10 | 22 | socket calls beside the loop | 180 for 600 s; one hot, 5 (`peak`) | 174 completed; p50 1.55; 7.9% above 2.5, including 2.8% refused |
| 11 | 22 | the same cluster, afterwards | 180 for 66 s, with faults (`peak_faults`) | overloaded from the start: 92 completed |
| 12 | 22 | period 40 ms, reports every 8 ms (not kept) | 90, 120, 150, 180, 360; one hot, 5 | worst second's p99.99 3.1, 4.1 and 4.7; 0.3% refused at 180; 241 completed of 360 (`ramp_22_groups`) |

The scenario files are in `scenarios/cluster/`. Runs 1 to 5 and 12 passed the six invariants that a client can check; the history
of runs 2 to 4 covers only the first second, and that of run 12 five. Runs 6 to 9 were stopped before their checks.

**Scaling.** Three groups met the contract at 40,000 and nine at 80,000, the highest rate offered to them, each for 6 s. That is
at least 67% of linear; the target is 80%. A trade touches 2.0 of 3 groups but 2.6 of 9 by calculation, which alone gives 78%.
Twenty-two groups met the contract at no rate tried, from 90,000 up. No cluster was sized for 360,000.

**Run 10** used 660 server cores and made 109 million trades. The history
covers the first minute, 11.5 million calls, and is strictly serializable. Money, balances and item owners were exact over the whole
run. **The receipts were not verified**, and the report counts that as a failed invariant: the final read sent batches of 500 keys
across all groups, every participant receives a whole request, and the overloaded cluster refused a batch for 90 s. The read now
batches by pair of groups; in run 12 it took 3 s for 5.8 million trades, against over 100 s for the 11.5 million of run 11.

**Run 11** paused one of ten nodes for 300 ms every 2 s from 26 s on, and killed one region's servers at 51 s. It says little about
the pauses, because about half the trades were refused before the first. Run 10's final read overlapped its first 20 s; why the
overload then lasted is unknown. After the region's loss the other four completed about 140,000 of their 144,000 trades per second,
with medians of 1.6 to 2.1. All six invariants passed on the full history of 12.6 million calls.

## What helped

- **BBR** was the hosts' default. Every 10 s it limits a connection to 4 packets in flight, and a link with a frame every few
  milliseconds then stalls for up to a round trip. Runs 3 and 4 differ mainly in this; run 4 also had a newer build. The first guess, stolen CPU, was wrong for
  these runs; `ss -ti` showed a window of 4. Peer sockets now replace BBR. Run 4 also changed the system's default, so the socket
  option was not measured by itself.
- **False losses.** Host stalls looked like retransmissions, so nodes sent every frame twice on many connections. A stall now counts
  only if the kernel saw packets out of order. Run 7 had 240 sockets per node, the minimum for 120 nodes. Not tested with real loss.
- **Aligned stamps.** All coordinators aim at multiples of a period that grows with the cluster, so a group votes, syncs and reports
  once per period. Remote results travel with the stamps, and reports are paced. Runs 1 and 2 measure this together with the above.
- **Hedging.** Among 20 nodes one is always silent for 15 ms, and each such silence repeated 200 ms of its calls. A threshold that
  grows with the endpoints cut duplicates from 5,000 to 47,000 per second and region (run 8) to under 300 before the collapse (run 9).
- **Socket calls beside the loop** lowered its median utilization from 0.41 to 0.25 at 90,000, for about 0.3 more cores.

## What did not

- Bounding what a replica shares with the evaluator, and resending only without progress, kept the evaluator's loop from staying
  saturated but not the cluster from collapsing (run 9, with a bound of 1,024; it is now 4,096, which was not run with two hot accounts).
- Longer intervals (run 12) refused less than run 10, but over 8 s on a new cluster that is within the noise.
- Selecting machines removes the worst only for some minutes.

## What remains

- A replica that is slow but not silent delays its whole region, because its reports are pulled from elsewhere only after 150 ms
  plus a round trip. With 110 servers there is nearly always one.
- The evaluator is one event loop per region. Hot accounts that trade with each other, or a skew of 0.7, exceed it at 180,000
  trades/s on these machines, and the backlog then sustains itself.
- Frames still grow with the cluster. Relaying attempts through one node per region would remove most wide-area frames.
- A request with many keys is copied whole to every participant.

## Faults

Three groups at 8,000 trades/s (`faults`). All six client-side invariants passed in each run.

| servers | faults | calls checked | latency |
| --- | --- | --- | --- |
| 15 of 4 cores, with BBR, an earlier build, 190 s | power loss of one node, of two regions' servers and of all; a 2:3 partition; a destroyed and replaced node | 1,659,444 | p99.99 4.8 in the last 15 s; the two restarted regions refused requests for 12 s more |
| 15 of 6 cores, e98fcaf, 190 s | the same, but the power loss of all came just after the load, during the final read | 1,660,082 | refusals ended 4 s after the two regions' restart; p99.99 3.5 in the last 15 s |
| 15 of 6 cores, fdce0f8, 50 s | power loss of all for 5 s, under load | 471,344 | refusals ended 5 s after the restart; p99.99 2.43 in the last 10 s |

In the second run the tail stayed near 3.5 from the replaced node's start until the end; the cause was not found.

## Memory and idle cost

There is no 30-minute result. One group of 4-core servers with a budget of 1,024 MiB, at 6,000 trades/s on 68c011a, stopped
committing for good after 240 s, with 529 MB of state and as much compaction debt. That fits the blocked flushes that 248e368 fixed,
although no stack was saved. On fdce0f8 at 9,000 trades/s it passed that point without a refusal and was ended after 230 s and
2.1 million trades. Peak resident memory was 882 to 972 MiB, and still rose slowly on two of the five.

An idle node among 110 sends about 400 frames per second and uses 0.09 cores (median of 22, at most 0.18); among 60 it also used
0.09 cores, and 53 MiB. After a load it has 222 sockets, two per peer.
