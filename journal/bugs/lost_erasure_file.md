# The loss of `ERASURE` postponed erasure

**Found by.** A model-run review of the checks at the start.

**Cause.** A store without the file counted as new. It reported everything up to its durable slot as erased, and began its next pass up to a third of the bound later.

**Fix.** A store that has rows but no `ERASURE` begins a pass at once, unless it is a snapshot that was just installed. That keeps its manifest, `SNAPSHOT`, until the first `ERASURE` is durable.

**Test.** `storage.TestLossOfTheErasureFileStartsAPass`.
