package server

import (
	"encoding/binary"
	"fmt"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/state"
)

// A data directory holds its nonce from the first phase of init until its log has a chunk. A process
// that restarts in between is not trusted, but its disk is complete, as after any other restart.

// loadNonce adopts the nonce with which an earlier process answered init, if any.
func (s *Server) loadNonce() error {
	data, err := s.storage.ReadNonce()
	if err != nil || data == nil {
		return err
	}
	if _, err := binary.Decode(data, binary.BigEndian, &s.membership.nonce); err != nil {
		return fmt.Errorf("decode the nonce of init: %w", err)
	}
	s.membership.isNonceInherited = true
	return nil
}

func (s *Server) storeNonce() error {
	return s.storage.WriteNonce(binary.BigEndian.AppendUint64(nil, s.membership.nonce))
}

// consumeNonce marks the empty log as complete if the identity names the stored nonce, and removes that.
func (s *Server) consumeNonce() error {
	if data, err := s.storage.ReadNonce(); err != nil || data == nil {
		return err
	}
	chunks, err := s.storage.Log.ReadChunks()
	if err == nil && len(chunks) == 0 && s.membership.identity.Load().Nonces[s.self] == s.membership.nonce {
		var encoder wire.LogEncoder
		encoder.Append(&wire.LogHeader{Complete: true})
		encoder.Append(&wire.Consensus{})
		err = s.storage.Log.Append(&state.LogWrite{Data: encoder.Finish()})
	}
	if err != nil {
		return err
	}
	return s.storage.RemoveNonce()
}
