package identity

import (
	"encoding/binary"
	"fmt"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// A data directory holds its nonce from the first phase of init until its log has a chunk. A process
// that restarts in between is not trusted, but its disk is complete, as after any other restart.

// loadNonce adopts the nonce with which an earlier process answered init, if any.
func (m *Manager) loadNonce() error {
	data, err := m.Storage.ReadNonce()
	if err != nil || data == nil {
		return err
	}
	if _, err := binary.Decode(data, binary.BigEndian, &m.nonce); err != nil {
		return fmt.Errorf("decode the nonce of init: %w", err)
	}
	m.isNonceInherited = true
	return nil
}

func (m *Manager) storeNonce() error {
	return m.Storage.WriteNonce(binary.BigEndian.AppendUint64(nil, m.nonce))
}

// consumeNonce marks the empty log as complete if the identity names the stored nonce, and removes that.
func (m *Manager) consumeNonce() error {
	if data, err := m.Storage.ReadNonce(); err != nil || data == nil {
		return err
	}
	chunks, err := m.Storage.Log.ReadChunks()
	if err == nil && len(chunks) == 0 && m.identity.Load().Nonces[m.Self] == m.nonce {
		var encoder wire.LogEncoder
		encoder.Append(&wire.LogHeader{Complete: true})
		encoder.Append(&wire.Consensus{})
		err = m.Storage.Log.Append(&state.LogWrite{Data: encoder.Finish()})
	}
	if err != nil {
		return err
	}
	return m.Storage.RemoveNonce()
}
