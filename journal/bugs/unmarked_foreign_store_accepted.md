# A directory of an earlier release accepted another cluster's store

**Found by** a review of [the store's markers](merged_foreign_store_accepted.md). An operator copies `store/` of the same group of another cluster into a data directory,
and this release has opened neither. The node started and served that store until the scrubber reported the difference.

**Cause.** Earlier releases wrote nothing into a store that names its node or cluster, and nothing outside it that describes its contents. A start alone cannot tell
the two stores apart: their keys belong to the same group, and a store may be ahead of its vote log after a catch-up.

| option | why not |
| --- | --- |
| Refuse unmarked stores | Data of formats 1 to 3 must open. |
| Vote, but serve nothing until a hash matches at a common cut | After a full stop every store is unmarked. A cut needs execution, which needs the reports of other groups, which are withheld too. |
| Prove a difference | Stores stop at different slots, so a row that one lacks may have been deleted since. A younger foreign store contradicts nothing. |

**Fix.** Only a match counts. A row's version and a slot's record contain a time, so equal ones show a common history at any two slots. The node runs no replica until its store
matches a confirmed one or a majority. That costs no availability: after a full stop the group needs more replicas than that to vote.

**Wrong guess.** At first an empty store needed an empty peer that was confirmed and not behind. Two confirmed replicas of three cannot advance without the third, so the one
that had stopped last would have waited for ever. Two empty stores now match at any slots. That misses an empty foreign store in a group whose first writes no peer has flushed.

**Tests.** `storetest.TestUnmarkedStoreOfAnotherClusterIsNeverServed`, `storage.TestSamplesMatchOnlyStoresWithTheSameHistory`, and `storage.TestEmptyStoreOfAnotherClusterMatchesNoPeer`, expected to fail.

**Remaining.** With one region nothing can be compared. An own store with no row and no record in common with its peers waits for the operator.
No fix is possible for one region or a majority of copies: no byte of those formats tells a foreign store from the node's own, and both would have to be refused.
An empty foreign store likewise has the same bytes as an own one, and refusing both was the wrong guess above.
