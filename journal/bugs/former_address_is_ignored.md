# A node that returned to a former address stayed cut off

**Found by** a model-run test of topology changes. `topology apply` had moved a region. One node later got its first addresses back by the documented steps, and its peers kept dialing the address that no file held any longer.

**Cause.** A cluster file with an address that the cluster state has replaced counted as outdated, for good. The reverse also happened: a first `apply` through a node that already had the new file recorded no former address, so older files overrode the state.

**Options.** Neither the file nor the state shows which is later. Trusting a reload would cut off a moved region whenever an outdated file is reloaded for another edit. The node cannot correct the state, because it commits nothing while no peer dials it.

**Fix.** While a node with two peer addresses is neither healthy nor slow, each other node probes them every 2 s. It uses the other address only if the node answers [a handshake](swapped_former_address.md) there, and not at the usual one.

**Cost.** Up to two TCP connections every 2 s from each node whose file disagrees with the state, to each such node.

**Tests.** `resharding.TestBothAddressesOfAMovedNodeAreCandidates` and `server.TestAlternativeAddressIsUsedOnlyIfTheNodeIsNotAtThePreferredOne`.
