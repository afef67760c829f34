// Package backup copies all rows of a cluster as of one slot to a directory, and reads them back.
// docs/backup.md describes the format.
package backup

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/storage"
	"github.com/forestamp/forestamp/internal/state"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	formatVersion    = 1
	manifestFileName = "manifest.json"
)

// Manifest describes a backup. It is written last, so its presence marks the backup as complete.
type Manifest struct {
	Version     int        `json:"version"`
	ClusterID   string     `json:"cluster_id"`
	Slot        state.Slot `json:"slot"`
	ClusterTime time.Time  `json:"cluster_time"`
	GroupCount  int        `json:"group_count"`
	Groups      []Group    `json:"groups"`
	// AppliedRequests is a superset of the request IDs that have affected the rows.
	// It is absent if a source node was of the first release.
	AppliedRequests *adminv1.RequestSet `json:"applied_requests,omitempty"`
}

// Group describes the file with the rows of one replica group.
type Group struct {
	Node     string `json:"node"`
	RowCount int64  `json:"row_count"`
	Bytes    int64  `json:"bytes"`
	SHA256   string `json:"sha256"`
}

func getGroupPath(directory string, group int) string {
	return filepath.Join(directory, fmt.Sprintf("group-%04d.rows", group))
}

// getID returns a name that no other backup has, unless it holds the same rows.
func (m *Manifest) getID() string { return fmt.Sprintf("%s@%d", m.ClusterID, m.Slot) }

// GetTotals returns the number of rows and the size of the files.
func (m *Manifest) GetTotals() (rowCount, byteCount int64) {
	for _, group := range m.Groups {
		rowCount, byteCount = rowCount+group.RowCount, byteCount+group.Bytes
	}
	return rowCount, byteCount
}

func (m *Manifest) writeFile(directory string) error {
	return storage.ReplaceFile(filepath.Join(directory, manifestFileName), func(writer io.Writer) error {
		encoder := json.NewEncoder(writer)
		encoder.SetIndent("", "  ")
		return encoder.Encode(m)
	})
}

// ReadManifest returns the manifest of the backup in directory.
func ReadManifest(directory string) (*Manifest, error) {
	path := filepath.Join(directory, manifestFileName)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("%s is not a complete backup: %w", directory, err)
	}
	m := new(Manifest)
	switch err := json.Unmarshal(data, m); {
	case err != nil:
		return nil, fmt.Errorf("%s: %w", path, err)
	case m.Version != formatVersion:
		return nil, fmt.Errorf("%s has format version %d, expected %d", path, m.Version, formatVersion)
	case m.GroupCount < 1 || len(m.Groups) != m.GroupCount:
		return nil, fmt.Errorf("%s lists %d groups, but group_count is %d", path, len(m.Groups), m.GroupCount)
	}
	if err := admin.CheckRequestSet(m.AppliedRequests); err != nil {
		return nil, fmt.Errorf("%s: applied_requests: %w", path, err)
	}
	return m, nil
}

// Verify compares every file with its checksum. It copies the bytes that it reads to progress.
func (m *Manifest) Verify(directory string, progress io.Writer) error {
	for index, group := range m.Groups {
		file, err := os.Open(getGroupPath(directory, index))
		if err != nil {
			return err
		}
		digest := sha256.New()
		_, err = io.Copy(io.MultiWriter(digest, progress), file)
		_ = file.Close() // Read-only.
		if err != nil {
			return err
		}
		if actual := hex.EncodeToString(digest.Sum(nil)); actual != group.SHA256 {
			return fmt.Errorf("%s is corrupt: its SHA-256 is %s, expected %q", file.Name(), actual, group.SHA256)
		}
	}
	return nil
}
