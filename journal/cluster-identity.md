# Cluster identity and trusted empty disks

## Problem

An empty data directory means one of two things. In a new cluster the replica has never voted, so its empty log is complete
and it may count towards a quorum. In an existing cluster it has lost its votes, and counting it can undo a commit. The disk
cannot tell the two apart.

## Options

The first three were rejected by counterexample and not built.

| option | outcome |
| --- | --- |
| A `--bootstrap` flag on the server | It stays in a service file, and the next replaced disk starts trusted. |
| `init` sends "start trusted" to each node | A delayed or repeated request reaches a node that has since voted and lost its disk. A node that `init` misses needs a second path, and its peers cannot vouch for it. |
| `init` writes a marker file into each directory | A restored copy of that directory carries the marker. |
| Each process has a random nonce; `init` collects all of them into the identity | Chosen. |

Trust is thereby a property of one process, which was empty before the cluster ID existed and has run ever since. It does not
matter how or when the identity arrives, so `init` and a peer's handshake share one function, and an interrupted `init`
completes by itself once one node has the identity.

## Details

- The identity holds 8 bytes per node. The handshake's first limit of 4 KiB would have allowed about 500 nodes and was raised.
- Two concurrent `init` commands could give different IDs to different nodes. That is safe but leaves neither cluster complete,
  so `init` gives the identity to node 0 first, which accepts only one.
- A directory with data and no identity is refused, so data of unknown origin never joins a cluster.
- What remains: an empty node adopts the identity of any peer that matches its cluster file and, with TLS, its authority. Old
  nodes must be stopped before their addresses are reused. No rule can prevent that: to the empty node and to that peer, it is exactly the replacement of a disk, which must need no operator.
