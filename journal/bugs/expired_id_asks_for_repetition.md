# A command asked for a repetition that could never succeed

**Found by** a model-run test that followed the manual.

**Symptom.** A write with an expired `--request-id` exited with 4, for which the help says to repeat it, so such a loop never ended.

**Cause.** The exit code depended only on the outcome being unknown.

**Fix.** That case has code 5. Code 1 would have ended the loop too, but scripts take it for a write without an effect.

**Test.** `TestExpiredRequestIDDoesNotAskForARepetition` in `cmd/forestamp`.
