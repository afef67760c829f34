# `txn` dropped parts of its input

**Found by** a model-run test of the command line.

**Symptom.** With `--local-only`, a request whose JSON had a `minPosition` returned a stale balance and exit code 0. An empty argument, as from an unset shell variable, dropped a
condition. `--if-version 010` tested version 8, and `put {John Smith}/balance 100` wrote the key `{John`.

**Cause.** Any snapshot flag replaced the whole snapshot of the JSON, as `--request-id` replaced its ID. Empty arguments were skipped like the blank lines of a file. pflag parses integers in base 0.

**Fix.** The read has the stricter of each bound. Two different IDs, an empty argument and a word that ends within a hash tag are errors. All integer flags of all commands ignore leading zeros.

**Tests.** `TestParseTransaction`, `TestSnapshotFlagsKeepTheBoundsOfTheJSON`, `TestTxnRefusesInputOfWhichItWouldDropAPart` and `TestIntegerFlagWithLeadingZerosIsDecimal` in `cmd/forestamp`.
