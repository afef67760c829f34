# Rows of some lengths were never collected

**Found by.** An independent, model-run test of storage.

**Symptom.** Overwrites of rows of 227 bytes filled every disk, and deleting all keys freed nothing.

**Cause.** Garbage was estimated from the page boundaries that replaced rows cross. A row whose length divides the payload crosses none.

**Fix.** Each file also counts its replaced rows. If their number times the mean length exceeds both the limit and the estimate, a collection counts the garbage exactly. Choosing victims by that number directly would copy too much where the overwritten rows are the small ones.

**Tests.** In `internal/server/storage`: `TestRowsThatCrossNoPageBoundaryAreCollected`.
