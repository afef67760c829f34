package storage

import "github.com/forestamp/forestamp/internal/server/storage/disk"

// ReadScrubFile returns the bytes last passed to WriteScrubFile, or nil if there are none.
func (s *Storage) ReadScrubFile() ([]byte, error) {
	return s.disk.ReadOptionalFrameFile(s.disk.PathJoin(s.directory, disk.ScrubFileName))
}

// WriteScrubFile replaces the scrubber's state atomically and durably.
func (s *Storage) WriteScrubFile(data []byte) error {
	return s.disk.WriteFrameFile(s.disk.PathJoin(s.directory, disk.ScrubFileName), data)
}
