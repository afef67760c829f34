# Pruning deleted the last usable base, and files of others

Three cases, each on a real archive:

- A part of the oldest kept base was truncated. Pruning only checked that the file existed, and deleted the earlier base and the changes after it,
  from which every later instant could still be restored. Nothing was restorable then, and `archive status` exited 0.
- A base was a symbolic link to a backup elsewhere. Pruning emptied that backup.
- Foreign files in the directory of a base or an hour were deleted. A subdirectory there made every later pruning fail.

Pruning now verifies the kept base as a restore does, and deletes only links and the files whose names it knows. A comparison of sizes would be cheaper, but misses a flipped bit.
The read can take hours, so the archiver runs it beside a base backup: both are often due together, after a gap.

The tests are in `internal/tools/archive/prune_test.go`.
