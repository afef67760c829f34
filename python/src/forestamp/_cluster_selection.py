"""The rule that keeps a client in one cluster."""

from collections.abc import Iterable


class ClusterSelection:
    """The cluster changes only once no address has last led to it. If the addresses disagree before the first call, none is selected."""

    def __init__(self) -> None:
        self.has_routed_call = False
        self._selected_id = ""
        self._reported_ids: dict[str, str] = {}
        self._removed_ids: dict[str, str] = {}

    def record_id(self, address: str, cluster_id: str) -> None:
        if not cluster_id:  # The node has joined no cluster, or runs an earlier release.
            return
        self._reported_ids[address] = cluster_id
        member_ids = {reported_id for other, reported_id in self._reported_ids.items() if self._removed_ids.get(other) != reported_id}
        if len(ids := member_ids or set(self._reported_ids.values())) == 1:
            self._selected_id = ids.pop()
        elif not self.has_routed_call:
            self._selected_id = ""

    def record_removals(self, cluster_id: str, addresses: Iterable[str]) -> None:
        """The address of a node that a cluster has removed keeps no client there."""
        self._removed_ids.update(dict.fromkeys(addresses, cluster_id))

    def accepts_id(self, cluster_id: str, is_unavailable: bool) -> bool:
        """Without an ID, an available node runs an earlier release, and an unavailable one may join any cluster before a call arrives."""
        return cluster_id == self._selected_id or not cluster_id and not is_unavailable

    def check_id(self, cluster_id: str, is_unavailable: bool) -> None:
        if not self.accepts_id(cluster_id, is_unavailable):
            details = "".join(f"; {address} last led to cluster {reported_id}" for address, reported_id in sorted(self._reported_ids.items()))
            raise ConnectionError(f"the node is not in the cluster of the listed endpoints{details}")
