# A node stayed cut off after another node took its stored address

**Found by** a model-run test of [the return to a former address](former_address_is_ignored.md). A node got its first address back, and a second node then got the address that the cluster state still held for the first. The second never reached the first again.

**Cause.** The choice between the two addresses only tested whether each accepted a TCP connection. Any other node, or a load balancer, does that too.

**Fix.** The probe is a handshake, which checks the identity of the node.

**Cost.** A handshake instead of a bare connection, as often as before.

**Test.** `server.TestAlternativeAddressIsUsedOnlyIfTheNodeIsNotAtThePreferredOne`.
