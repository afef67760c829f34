package wire

import "github.com/forestamp/forestamp/internal/codec"

// ClusterStateRequest asks a neighbor for its cluster state, if that has a later epoch than the sender's.
type ClusterStateRequest struct{ Epoch uint64 }

func (*ClusterStateRequest) getKind() messageKind { return kindClusterStateRequest }

func (m *ClusterStateRequest) code(c *coder) { codec.Uvarint(&c.Coder, &m.Epoch) }

// ClusterState answers a ClusterStateRequest with a result of cluster.EncodeState.
type ClusterState struct{ Data []byte }

func (*ClusterState) getKind() messageKind { return kindClusterState }

func (m *ClusterState) code(c *coder) { codec.Bytes(&c.Coder, &m.Data) }
