package storage

import (
	"errors"
	"io/fs"
)

const scrubFileName = "SCRUB"

// ReadScrubFile returns the bytes last passed to WriteScrubFile, or nil if there are none.
func (s *Storage) ReadScrubFile() ([]byte, error) {
	data, err := s.disk.readFrameFile(s.disk.PathJoin(s.directory, scrubFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return data, err
}

// WriteScrubFile replaces the scrubber's state atomically and durably.
func (s *Storage) WriteScrubFile(data []byte) error {
	return s.disk.writeFrameFile(s.disk.PathJoin(s.directory, scrubFileName), data)
}
