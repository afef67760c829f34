# The benchmark report misled

**Found by** an inspection of reports in a browser.

| symptom | cause | fix |
| --- | --- | --- |
| The peaks and the slowest 0.01% omitted trades without a result. | Both used only completed trades. | Their periods are rows of the peak table, and they rank as the slowest. A summary keeps up to 20,000 more trades. |
| A peak blamed one event. | The last match replaced the others. | It lists all overlapping events. |
| A failed limit named one region. | Only the worst was kept. | It names each failing region. |
| PASS did not say that no latency limit was checked. | The verdict had no scope. | It says so, as does `latency_checked`. |
| An aborted run had its full duration. | Rates used the scenario's duration. | They use the measured one. |
| 19.7 of 3 cores were busy. | Only the core count followed the affinity mask. | The busy time does too. |

**Tests.** The four in `report/accuracy_test.go` failed before the fix. `TestAbortedRunReportsItsMeasuredDuration` and
`TestHostCPUTimeCoversOnlyTheAffinityMask` were run only with it.
