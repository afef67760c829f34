"""The rule that keeps a client in one cluster."""

from .v1 import forestamp_pb2 as pb


class ClusterSelection:
    """The cluster changes only once no address has last led to it. If the addresses disagree before the first call, none is selected.

    An unreachable address still counts, because its node may be restarting while another cluster has reused the other
    addresses. The exception is a migration: the selected cluster was last seen frozen, and the other was restored from it.
    """

    def __init__(self) -> None:
        self.has_routed_call = False
        self._selected_id = ""
        self._reported_ids: dict[str, str] = {}
        self._removed_ids: dict[str, str] = {}
        self._unreachable_addresses: set[str] = set()
        self._is_frozen: dict[str, bool] = {}

    def record_id(self, address: str, cluster_id: str, source_id: str = "") -> None:
        if not cluster_id:  # The node has joined no cluster, or runs an earlier release.
            return
        self._reported_ids[address] = cluster_id
        self._unreachable_addresses.discard(address)
        if source_id and self._is_frozen.get(source_id):
            for other in self._unreachable_addresses:
                if self._reported_ids.get(other) == source_id:
                    del self._reported_ids[other]
        member_ids = {reported_id for other, reported_id in self._reported_ids.items() if self._removed_ids.get(other) != reported_id}
        if len(ids := member_ids or set(self._reported_ids.values())) == 1:
            self._selected_id = ids.pop()
        elif not self.has_routed_call:
            self._selected_id = ""

    def record_cluster_state(self, node: pb.Node) -> None:
        """The address of a node that a cluster has removed keeps no client there."""
        self._is_frozen[node.cluster_id] = node.frozen
        self._removed_ids.update(dict.fromkeys(node.removed_addresses, node.cluster_id))

    def record_connection_failure(self, address: str) -> None:
        self._unreachable_addresses.add(address)

    def accepts_id(self, cluster_id: str, is_unavailable: bool) -> bool:
        """Without an ID, an available node runs an earlier release, and an unavailable one may join any cluster before a call arrives."""
        return cluster_id == self._selected_id or not cluster_id and not is_unavailable

    def check_id(self, cluster_id: str, is_unavailable: bool) -> None:
        if not self.accepts_id(cluster_id, is_unavailable):
            details = "".join(f"; {address} last led to cluster {reported_id}" for address, reported_id in sorted(self._reported_ids.items()))
            raise ConnectionError(f"the node is not in the cluster of the listed endpoints{details}")
