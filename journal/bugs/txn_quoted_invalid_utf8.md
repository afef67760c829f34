# txn replaced invalid UTF-8 in a quoted word

**Found by** an independent, model-run test of import and the command line.

**Symptom.** Two quoted keys in Latin-1 became one, and the transaction committed.

**Cause.** `strconv.Unquote` substitutes U+FFFD.

**Fix.** Such a word is an error that names the `\x` escape.

**Test.** `TestParseTransaction` in `cmd/forestamp`.
