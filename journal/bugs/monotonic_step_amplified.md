# Small steps of a monotonic clock moved cluster time

**Found by** an independent, model-run test of clocks, and by simulator seed 20058525 on 6ce08ad.

**Symptom.** One node of group 1 whose clock gained 1.5 s moved cluster time by 50 s. In the seed, three steps of one node, each under 2 s, added up
to 2.38 s while other replicas restarted.

**Causes and fixes.**

| cause | fix | test in `clock` |
| --- | --- | --- |
| For 4 s after a step, the minimum filter kept the group half of the step ahead of the reference time. Its decided slots raised that time, once per cycle of heartbeats. Restarted replicas also began at such slots. | Decided slots no longer [feed back](one_way_delay_moves_cluster_time.md). | `TestSmallMonotonicStepOfAnotherGroupDoesNotMoveTheReferenceTime`, `TestSmallMonotonicStepsDoNotAccumulateThroughRestarts` |
| A step under 2 s was not detected, so it moved cluster time if no peer outvoted it, as with one region. | A pause advances the wall clock too. A reading in which the monotonic clock gains over 250 ms on it counts as a step. A wall clock that is set back does not, since the monotonic clock then advances as usual. | `TestSmallMonotonicStepsOfTheReferenceGroupDoNotMoveClusterTime` |
| A base clock that had not settled kept a detected step, and advertised it. | It restarts from the decided slots. | `TestStartingBaseClockDiscardsAMonotonicStep` |

On 6ce08ad, the seed passes with the fixed package `clock`.

A step under 250 ms cannot be told from an idle node's interval between readings, together with a step of its wall clock. It counts as drift,
which peers outvote, and which the base clock corrects at 1 ms per second.

Stepping back to wall clocks that are slightly behind would have covered that too. It was not built, because a leap second would then stop commits for a second.
