# With `DisableHedging`, the Go client never redialed a listed address that a new node had reused

**Found by** a model-run reading of the client, and reproduced by the test below.

**Symptom.** After the removal of a group and the addition of another at the same address, the client had one endpoint less than it listed.

**Cause.** The client drops the address of a removed node. It learns of added nodes through discovery, which `DisableHedging` turns off.

**Fix.** An added node whose address is in `Options` is always dialed. The Python client has no such option.

**Test.** `client.TestClientWithoutHedgingRedialsAListedAddressThatANewNodeHasReused`.
