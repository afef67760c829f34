# The TypeScript example applied a write twice if its request ID was empty

**Found by** an independent, model-run test of the clients.

**Symptom.** With `requestId: ""` and one lost response, an `add` of 50 gave 100.

**Cause.** The empty string, which is the API's value for no ID, was sent as it was, so the server generated an ID for each attempt.

**Fix.** An empty ID counts as absent, and the client creates one before the first send.

**Test.** "a write with an empty requestId applies once" in `forestamp.test.ts`.
