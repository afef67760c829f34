# The return of a lost region misses the contract at full size (open)

**Found by** `full_size_faults.toml` [on 110 servers](../full-size.md#what-stands-in-the-way), with a p99.99 of 3.56 in the other regions. The cause is not isolated; [pacing the catch-up](../full-size.md#fourth-set-of-machines) made it worse.

**Attempt at a test.** The simulator's full-size load, at a sixteenth of its rate, ran in four regions while the fifth returned within one second. Each row is one run.

| groups | stolen CPU time and slow start | slowest trade before the restart | after it |
| --- | --- | --- | --- |
| 6 | no | 1.29 | 1.33 |
| 6 | yes | 1.56 | 1.97 |
| 22 | yes | 1.99 | 3.00, while the nodes became active |

**Why no test is marked.** Only the last run missed the contract, with under 1% of the trades of half a second, and it took 100 s of CPU time. So few late trades would come and go with any change of the protocol,
and without a cause no script can force them. `simulation.TestReturnOfARegionKeepsLatency` covers three groups without stalls, and passes.
