# The collection of a backlog spun

**Found by** model-run searches of simulator seeds: 2323 and 7000100519 failed with "the execution role spins". No answer was wrong.

**Cause.** The slots behind a stalled chain are collected in several steps, so that outputs can leave in between. Each step took only `StepAttempts`, which the simulator lowers to 1.
A long backlog then asked for over 100 steps in a row without any output.

**Fix.** A step takes at least an eighth of the remaining slots, so the number of steps grows with the logarithm of the backlog.

**Test.** `execution.TestBacklogOfSlotsIsCollectedInFewSteps` allows 50 steps for 250 slots, and fails without the fix. The two seeds have other courses on later commits.
