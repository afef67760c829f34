# Calibrating the simulator for 110 shared servers

## Problem

On 110 servers b3019c0 refused trades for 10 s at a time ([measurements](full-size.md)), and no simulated test showed it. The simulator gave each role a core of its own, derived all costs from one constant,
charged the evaluator a quarter of its cost, and stalled only the roles. A first probe with 22 groups took 8 minutes and 30 GB for 4 simulated seconds.

## Decision

A run may set `profile.ServerCosts`. All other runs keep the old model, because every seed and planted bug depends on it. Twelve seeds had the same logs and trace hashes before and after.

- **Threads.** One thread reads the sockets every millisecond and steps the network, the coordinator and ordering in the server's order. Execution and the evaluator have their own.
- **Costs** are per role, for each step, frame, kilobyte, message, attempt, report, pull and shared attempt. Their sums follow the servers' profiles and step times; the division between fixed and marginal costs is partly a guess.
- **Machines** differ in speed by 0.7 to 1.4. Their stolen share is lognormal over machines and varies by second. It becomes lognormal stalls of each thread, and separately of the tunnel, at both ends of a link.
- **Contention.** Above 0.7 cores for all roles, costs rise by up to a half. That is fitted to execution's utilization in episodes, and is not measured directly.

## Fit

b3019c0 at 180,000 trades/s with almost idle hot accounts: 13 calm seconds of one real run, against 2 simulated seconds of one seed. Counts are per server and second. Those of attempts and pulls are multiplied by the scale of 4.
The constants were fitted to this run, so the table is no independent check.

| | real | simulated |
| --- | --- | --- |
| median; p99 | 1.33 to 1.42; 1.63 to 1.78 | 1.38; 1.79 |
| mean ms: total, headroom, votes, queue, reports | 244, 121, 85, 4, 12 | 249, 127, 84, 6, 13 |
| utilization of execution; of the evaluator | 0.37; 0.024 | 0.38; 0.025 |
| frames | 5,400 | 5,260 |
| attempts shared | 2,020 | 1,570 |
| nodes found slow; subscriptions | 7.2; 89 | 6.1; 57 |
| evaluator changes; reshares | 0.48; 2.2 | 0.15; 1.0 |
| report pulls | 7 | 31 |
| late batches; slow decisions | 1.5; 0.15 | 12; 1.3 |
| share of trades hedged | 6% | about 4% |

So the model has about eight times too many late batches and slow decisions, and too few changes of the evaluator. With hot accounts it gave 249, 126, 83, 7 and 13 ms, against 250, 123, 86, 7 and 13.

With a mean of 0.6 stolen cores (`-probe-steal 0.08`), as at the start of the real runs that collapsed soonest, one seed each:

| | execution | found slow, all servers | attempts shared, all servers | result of 4 s |
| --- | --- | --- | --- | --- |
| real episodes | 0.56 to 0.73 | 1,000 to 2,500/s | 300,000 to 670,000/s | refusals |
| b3019c0, hot accounts | 0.43, rising to 0.73 | 1,100 to 1,800/s | 440,000 to 990,000/s | 7% without a result |
| b3019c0, no hot accounts | 0.43 to 0.49 | 1,000 to 1,200/s | 320,000 to 480,000/s | p99.99 3.0, no refusal |
| 61b64a6, hot accounts | 0.41 to 0.44 | 700 to 1,100/s | 290,000 to 350,000/s | p99.99 2.5, no refusal |

**The real collapse without hot accounts was not reproduced** within 4 s. The real runs took 1 to 9 s to get there.

## Wrong guesses

- **Long stalls of the process.** With a median of 4 ms, 5% stolen and no tunnel, the counters of slow nodes fitted, but the median was 1.17. Real sleeps overran far less than that, while a local round trip took 10 ms on average.
  Most of a hop's delay is in the tunnel, where the server does not notice it as a stall.
- **Tunnel stalls fitted to those round trips alone,** with a constant stolen share, gave a median of 1.53, 14% hedges and no change of evaluator. Shorter stalls, a varying share and clients that avoid slow nodes corrected that together.

## Speed

Times on a busy 32-core host varied by a factor of two, and each is one run.

- The roles took 57% of the first probe's CPU time, about 500 µs per trade, and the ledgers 23%. Omitting the checks could therefore not suffice.
- `-probe-scale 4` simulates a quarter of the trades at four times their cost. One second then took 56 s and 3.5 GB, against 331 s and 14 GB unscaled; those runs also differed in stalls and huge pages.
  Four seconds take 130 to 210 core-seconds and 7 GB, or 13 GB in a collapse. The aim of 90 s was missed.
- A step runs on another goroutine until its least simulated cost has passed. That uses about two of four cores.
- Scaling hides limits that are counts, such as the former budget for reshares. It also first gave each hot account 30% too many trades, because trades between the two kept their rate.

## Tests

`TestLargeClusterHasAReserveForHotAccounts` has three times the hot accounts' load, pauses one evaluator after another, and applies every check. It takes 150 core-seconds and 3 GB.

| case | limit | b3019c0 | 61b64a6, 11 seeds |
| --- | --- | --- | --- |
| 6 groups | p99.99 of 2.5 | 1.6, 1.7 | 1.6 to 2.1 |
| 22 groups | the same | 2.0, 1.8 | 1.7 to 2.3 |
| 40 groups, 327,000 trades/s | the same | **5.0** | 1.7 to 2.2 |
| 22 groups with the measured stalls | p99 of 2.5 for the other accounts | **3.1**, 2.1, 2.2, **4.3**, **4.8** | 1.7 to 2.3, and **2.8** with seed 3 |
| unrelated trades beside a slow chain | p99.99 of 2.5 | 1.6 | 1.5 to 1.7 |

The runs of b3019c0 with 6 and 22 groups lasted 1.5 s instead of 1 s. No case may have a refusal among the trades that it measures.

The contract with random stalls was tried and dropped. With 17,000 trades one stall decides p99.99: with a median stolen share of 0.02 the new code had 2.0 to 2.7 and the old 2.4 to 3.0.
With the measured stalls, p99.99 is 2.2 to 4.7, so **the reserve of three holds the contract only without stalls.** In seed 3 no evaluator was more than 0.71 busy, but one node's execution was saturated, and 104 strict reads were refused.
