package storage

const nonceFileName = "NONCE"

// ReadNonce returns the bytes last passed to WriteNonce, or nil if there are none.
func (s *Storage) ReadNonce() ([]byte, error) {
	return s.disk.readOptionalFrameFile(s.disk.PathJoin(s.directory, nonceFileName))
}

// WriteNonce durably records the value by which init knows this data directory.
func (s *Storage) WriteNonce(nonce []byte) error {
	return s.disk.writeFrameFile(s.disk.PathJoin(s.directory, nonceFileName), nonce)
}

// RemoveNonce durably removes the nonce, if there is one.
func (s *Storage) RemoveNonce() error {
	if err := s.disk.RemoveAll(s.disk.PathJoin(s.directory, nonceFileName)); err != nil {
		return err
	}
	return s.disk.syncDirectory(s.directory)
}
