package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/forestamp/forestamp/internal/fileutil"
	"github.com/forestamp/forestamp/internal/server/admin"
)

// checksumCheckpoint is the file from which an interrupted comparison continues. Without a path, it is only in memory.
type checksumCheckpoint struct {
	path      string
	ClusterID string               `json:"cluster_id"`
	Report    admin.ChecksumReport `json:"checksum_report"`
}

// readChecksumCheckpoint returns an empty checkpoint if the file does not exist.
func readChecksumCheckpoint(path, clusterID string) (*checksumCheckpoint, error) {
	checkpoint := &checksumCheckpoint{path: path}
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		checkpoint.ClusterID = clusterID
		return checkpoint, nil
	} else if err != nil {
		return nil, fmt.Errorf("read the checkpoint: %w", err)
	}
	if err := json.Unmarshal(data, checkpoint); err != nil || len(checkpoint.Report.Groups) == 0 {
		return nil, fmt.Errorf("%s is not a checkpoint of this command; choose another path", path)
	}
	if checkpoint.ClusterID != clusterID {
		return nil, fmt.Errorf("the checkpoint %s is of cluster %q, not of %s; choose another path", path, checkpoint.ClusterID, clusterID)
	}
	return checkpoint, nil
}

func (c *checksumCheckpoint) writeFile() error {
	if c.path == "" {
		return nil
	}
	if err := fileutil.ReplaceFile(c.path, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(c) }); err != nil {
		return fmt.Errorf("save the checkpoint: %w", err)
	}
	return nil
}

// removeFile lets the next run start over.
func (c *checksumCheckpoint) removeFile() error {
	if err := os.Remove(c.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
