package identity

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/server/host/hosttest"
)

func TestRestartDuringInitLeavesACompleteDisk(t *testing.T) {
	for _, isNonceNamed := range []bool{true, false} {
		directory := t.TempDir()
		original, err := openOffline(t, directory, hosttest.NewCluster(), 0)
		require.NoError(t, err)
		identity := prepareIdentity(t, original)
		require.NoError(t, original.Storage.Close())
		if !isNonceNamed {
			identity.Nonces[0]++
		}

		restarted, err := openOffline(t, directory, hosttest.NewCluster(), 0)
		require.NoError(t, err)
		require.NoError(t, restarted.AdoptIdentity(identity))
		isTrusted, err := restarted.WaitForIdentity(t.Context())
		require.NoError(t, err)
		require.False(t, isTrusted)
		nonce, err := restarted.Storage.ReadNonce()
		require.NoError(t, err)
		require.Nil(t, nonce, "a remaining nonce would mark a lost log as complete")

		chunks, err := restarted.Storage.Log.ReadChunks()
		require.NoError(t, err)
		if !isNonceNamed {
			require.Empty(t, chunks)
			continue
		}
		require.Len(t, chunks, 1)
		chunk, err := wire.DecodeLogChunk(chunks[0], restarted.Layout, 0)
		require.NoError(t, err)
		require.Contains(t, chunk.Messages, &wire.LogHeader{Complete: true})
	}
}
