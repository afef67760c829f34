# `import` saved no checkpoint while its input stalled

An independent, model-run test of the operator's tools stalled a pipe, updated an imported key, and killed and resumed the import, which overwrote the update.

One goroutine both read the input and saved the checkpoint. The fix of [import_checkpoint_lag](bug-import_checkpoint_lag.md) covers this:
in the same test, the checkpoint now holds all 20,480 records and the update survives. SIGTERM still did not end the import while its input stalled.

Test: `TestCheckpointPassesPartlyFilledBatchesWhileTheSourceBlocks`.
