package storage

import "github.com/forestamp/forestamp/internal/server/storage/disk"

// ReadNonce returns the bytes last passed to WriteNonce, or nil if there are none.
func (s *Storage) ReadNonce() ([]byte, error) {
	return s.disk.ReadOptionalFrameFile(s.disk.PathJoin(s.directory, disk.NonceFileName))
}

// WriteNonce durably records the value by which init knows this data directory.
func (s *Storage) WriteNonce(nonce []byte) error {
	return s.disk.WriteFrameFile(s.disk.PathJoin(s.directory, disk.NonceFileName), nonce)
}

// RemoveNonce durably removes the nonce, if there is one.
func (s *Storage) RemoveNonce() error {
	if err := s.disk.RemoveAll(s.disk.PathJoin(s.directory, disk.NonceFileName)); err != nil {
		return err
	}
	return s.disk.SyncDirectory(s.directory)
}
