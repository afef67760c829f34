# Invalid UTF-16 was imported as U+FFFD

**Found by** an independent, model-run test of import and the command line.

**Symptom.** Two keys with different unpaired surrogates became one, with exit code 0.

**Cause.** The decoder of `golang.org/x/text` substitutes U+FFFD, and has no strict mode.

**Fix.** A decoder on `unicode/utf16` returns an error, which the parser reports with its line. Refusing U+FFFD in the output would refuse
valid input too.

**Test.** `importer.TestInvalidUTF16IsRefusedAfterTheEarlierRecords`.
