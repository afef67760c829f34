package admin

import (
	"crypto/sha256"
	"encoding/binary"
	"hash"

	"github.com/forestamp/forestamp/internal/txn"
)

// ShardHasher computes the digest of adminv1.ShardEnd. Backups store that digest, so its definition cannot change.
type ShardHasher struct {
	digest hash.Hash
	header []byte
}

// NewShardHasher returns the hasher of an empty shard.
func NewShardHasher() *ShardHasher { return &ShardHasher{digest: sha256.New()} }

// AddRow hashes the shard's next row.
func (h *ShardHasher) AddRow(row txn.Row) {
	h.header = binary.BigEndian.AppendUint64(h.header[:0], row.Version)
	h.header = binary.BigEndian.AppendUint32(h.header, uint32(len(row.Key)))
	h.header = binary.BigEndian.AppendUint32(h.header, uint32(len(row.Value)))
	h.header = append(h.header, row.Key...)
	h.digest.Write(h.header)
	h.digest.Write(row.Value)
}

// GetDigest returns the digest of the rows so far.
func (h *ShardHasher) GetDigest() []byte { return h.digest.Sum(nil) }
