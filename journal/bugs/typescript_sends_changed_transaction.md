# The TypeScript example sent a transaction as its caller had changed it later

**Found by** a model-run reading of the clients. The test reproduces it.

**Symptom.** A caller that reused its object before the call had ended committed the later amounts.

**Cause.** Each send encoded the caller's object, the first one after an `await`.

**Fix.** The call copies it at its start.

**Test.** "a transaction that its caller changes during the call is sent as it was" in `examples/typescript/forestamp.test.ts`.
