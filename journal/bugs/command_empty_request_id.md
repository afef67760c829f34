# An empty --request-id was ignored

**Found by** an independent, model-run test of import and the command line.

**Symptom.** A command that was repeated with an empty shell variable as its ID applied twice.

**Cause.** The command tested the flag's value instead of its presence.

**Fix.** An empty ID is invalid input.

**Test.** `TestWriteAppliesOnceDespiteAnEmptyRequestIDOrAClosedOutput` in `cmd/forestamp`.
