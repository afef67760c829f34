package storage

const scrubFileName = "SCRUB"

// ReadScrubFile returns the bytes last passed to WriteScrubFile, or nil if there are none.
func (s *Storage) ReadScrubFile() ([]byte, error) {
	return s.disk.readOptionalFrameFile(s.disk.PathJoin(s.directory, scrubFileName))
}

// WriteScrubFile replaces the scrubber's state atomically and durably.
func (s *Storage) WriteScrubFile(data []byte) error {
	return s.disk.writeFrameFile(s.disk.PathJoin(s.directory, scrubFileName), data)
}
