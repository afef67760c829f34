# The server committed a null delta and a put without a value

**Found by** reading the server after [the same mistake in the clients](null_delta_commits.md).

**Symptom.** `POST /v1/commit` and `txn --file` committed `"delta": null` as an add of 0, so a transfer applied only its debit. A put whose
value was null or absent replaced the stored value with an empty one, also over gRPC.

**Cause.** Protobuf's JSON mapping reads null as an unset field, and the decoder took an unset `data` for an empty value.

**Fix.** Both are `INVALID`. Null stays valid in optional fields. An absent delta first stayed 0, because protobuf's own encoders omit a 0. But JavaScript omits an `undefined` in the same
way, with the same loss, so JSON now needs the field. Over gRPC the two cannot be told apart: every generated client of the released schema omits a 0. A `deletePrefix` without `limit` is the documented way to delete all keys.
A null key, target or test was already refused.

**Cost.** A JSON request with an add of 0 is parsed twice.

**Tests.** `TestHTTPRefusalsNeverReachTheBackend`, `TestHTTPAcceptsDefaultValuesAndNullInOptionalFields`.
