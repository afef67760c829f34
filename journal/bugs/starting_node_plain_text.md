# A starting node answered the JSON API in plain text

**Found by** an independent, model-run test of the API.

**Symptom.** While a node opened its storage, `/v1/commit` returned 503 with the text "starting", which a client must treat as an unknown
outcome.

**Cause.** The handler for the start had no route for the API.

**Fix.** It returns the JSON error `UNAVAILABLE`, `NOT_COMMITTED`.

**Test.** `TestStartingServerIsLiveAndStops`.
