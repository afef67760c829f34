package storage

import "github.com/forestamp/forestamp/internal/server/storage/disk"

// ReadClusterStateFile returns the bytes last passed to WriteClusterStateFile, or nil if there are none.
func (s *Storage) ReadClusterStateFile() ([]byte, error) {
	return s.disk.ReadOptionalFrameFile(s.disk.PathJoin(s.directory, disk.ClusterStateFileName))
}

// WriteClusterStateFile replaces the cached cluster state atomically and durably.
func (s *Storage) WriteClusterStateFile(data []byte) error {
	return s.disk.WriteFrameFile(s.disk.PathJoin(s.directory, disk.ClusterStateFileName), data)
}
