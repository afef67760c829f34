package storage

import "github.com/forestamp/forestamp/internal/server/storage/disk"

// ReadVersionFile returns the bytes last passed to WriteVersionFile, or nil if there are none.
func (s *Storage) ReadVersionFile() ([]byte, error) {
	return s.disk.ReadOptionalFrameFile(s.disk.PathJoin(s.directory, disk.VersionFileName))
}

// WriteVersionFile atomically and durably replaces the record of the releases that may open the directory.
func (s *Storage) WriteVersionFile(data []byte) error {
	return s.disk.WriteFrameFile(s.disk.PathJoin(s.directory, disk.VersionFileName), data)
}

func (s *Storage) checkVersionFile(check func([]byte) error) error {
	if check == nil {
		return nil
	}
	data, err := s.ReadVersionFile()
	if err != nil {
		return err
	}
	return check(data)
}
