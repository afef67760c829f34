# A Python watch retried one full node without end

**Found by** an independent, model-run test of the clients.

**Symptom.** Two of a region's three nodes ran their limit of watches. An idle client's watch got no batch in 30 s, although the third was free.

**Cause.** The watch chose by its count of failures from a list that the client rotates at each tick. Each attempt caused two ticks, so it advanced by three.

**Fix.** A watch keeps the nodes in the order in which it first saw them. The Go client's list does not rotate.

**Test.** In Python, `test_every_node_is_tried_although_their_order_rotates`.
