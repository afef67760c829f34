"""The rule that keeps a client in one cluster."""


class ClusterSelection:
    """The cluster changes only once no address has last led to it. If the addresses disagree before the first call, none is selected."""

    def __init__(self) -> None:
        self.has_routed_call = False
        self._selected_id = ""
        self._reported_ids: dict[str, str] = {}

    def record_id(self, address: str, cluster_id: str) -> None:
        if not cluster_id:  # The node has joined no cluster, or runs an earlier release.
            return
        self._reported_ids[address] = cluster_id
        if len(set(self._reported_ids.values())) == 1:
            self._selected_id = cluster_id
        elif not self.has_routed_call:
            self._selected_id = ""

    def forget_address(self, address: str) -> None:
        """The last ID of a removed node would otherwise keep the client in that cluster for good."""
        self._reported_ids.pop(address, None)

    def accepts_id(self, cluster_id: str, is_unavailable: bool) -> bool:
        """Without an ID, an available node runs an earlier release, and an unavailable one may join any cluster before a call arrives."""
        return cluster_id == self._selected_id or not cluster_id and not is_unavailable

    def check_id(self, cluster_id: str, is_unavailable: bool) -> None:
        if not self.accepts_id(cluster_id, is_unavailable):
            details = "".join(f"; {address} last led to cluster {reported_id}" for address, reported_id in sorted(self._reported_ids.items()))
            raise ConnectionError(f"the node is not in the cluster of the listed endpoints{details}")
