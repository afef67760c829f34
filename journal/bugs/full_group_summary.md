# `status` hid that a full group still serves reads and deletions

**Found by** an independent, model-run test of full disks. The summary said only "Commits have stopped" while a majority in the state `disk-full` served reads and deletions, which end that state.

**Cause.** The summary did not distinguish a replica that is low on space from one that decides no slots.

**Fix.** It names the stopped groups in which a majority still decides slots. A test of that fix showed that it must not while every node is drained.

**Test.** `admin.TestSummarySaysThatAFullMajorityServesReadsAndDeletions`.
