package admin

import (
	"crypto/sha256"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/txn"
)

func TestShardDigestHasTheDocumentedEncoding(t *testing.T) {
	hasher := NewShardHasher()
	hasher.AddRow(txn.Row{Key: "a", Value: []byte("bc"), Version: 0x0102})
	hasher.AddRow(txn.Row{Key: "d"})
	expected := sha256.Sum256([]byte("\x00\x00\x00\x00\x00\x00\x01\x02\x00\x00\x00\x01\x00\x00\x00\x02abc" + "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00\x00\x00\x00d"))
	require.Equal(t, expected[:], hasher.GetDigest())
}
