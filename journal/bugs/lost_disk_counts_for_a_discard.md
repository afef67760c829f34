# A peer that had lost its disk still made another store redundant

**Found by** a model-run reading of the code. A unit test reproduced it.

**Symptom.** With three regions, an outdated replica that lacked space could delete its store while only one peer still held the data.

**Cause.** `GetRedundantSlot` took the highest slot that a majority had ever announced, so that peers that are down would count.

**Fix.** That slot now stands in only for the peers that are not heard. Any other counts with what it reports.

**Cost.** The replica that lacks space waits until the other has been rebuilt.

**Test.** `protocol.TestPeerThatHasLostItsDiskMakesNoStoreRedundant`.
