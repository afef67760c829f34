package importer

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/internal/fileutil"
)

const checkpointVersion = 1

// Position identifies a prefix of a source's records.
type Position struct {
	RecordCount int64  `json:"record_count"`
	Checksum    uint64 `json:"checksum,string"`
}

func (p *Position) addRecord(record Record) {
	const multiplier = 0x9e3779b97f4a7c15
	p.RecordCount++
	p.Checksum = (p.Checksum*multiplier+xxhash.Sum64String(record.Key))*multiplier + xxhash.Sum64(record.Value)
}

// Checkpoint is the prefix of a source that is written to a cluster.
type Checkpoint struct {
	Version   int    `json:"version"`
	ClusterID string `json:"cluster_id"`
	// SourceID names a source that cannot change. Such a source begins after Position by itself;
	// any other is read from its start and compared.
	SourceID string `json:"source_id,omitempty"`
	// RestoreID names the restore that has written the prefix. A cluster can have several of one backup.
	RestoreID string `json:"restore_id,omitempty"`
	Position
	// IsExact is set if no record after Position may be written. Only a load with Receipts maintains this field and the next two.
	IsExact bool `json:"is_exact,omitempty"`
	// ReceiptID is in the keys of the receipts, or 0 if there are none. ReceiptCounts bounds their indexes, by group.
	ReceiptID     uint64 `json:"receipt_id,string,omitempty"`
	ReceiptCounts []int  `json:"receipt_counts,omitempty"`
	// FileChecksum covers the text of the file without this member, which is the last. Earlier releases wrote none.
	FileChecksum string `json:"file_checksum,omitempty"`

	path string
}

// OpenCheckpoint reads the checkpoint at path, or returns an empty one if there
// is no such file. With path "" the checkpoint is not stored.
func OpenCheckpoint(path, clusterID, sourceID string) (*Checkpoint, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Checkpoint{Version: checkpointVersion, ClusterID: clusterID, SourceID: sourceID, IsExact: true, path: path}, nil
	} else if err != nil {
		return nil, err
	}
	c := &Checkpoint{path: path}
	if err := json.Unmarshal(data, c); err != nil || c.Version != checkpointVersion {
		return nil, fmt.Errorf("%s is not a checkpoint of format version %d; choose another path with --checkpoint", path, checkpointVersion)
	}
	if err := c.checkIntegrity(data); err != nil {
		return nil, fmt.Errorf("checkpoint %s is corrupt: %w; delete it to start from the first record", path, err)
	}
	if c.ClusterID != clusterID {
		return nil, fmt.Errorf("checkpoint %s is for cluster %q, not %q; delete it to start from the first record", path, c.ClusterID, clusterID)
	}
	if c.SourceID != sourceID {
		return nil, fmt.Errorf("checkpoint %s is for input %q, not %q; delete it to start from the first record", path, c.SourceID, sourceID)
	}
	return c, nil
}

// LockCheckpoint is OpenCheckpoint for an import. Until unlock is called, it fails for any other import with that path.
func LockCheckpoint(path, clusterID string) (c *Checkpoint, unlock func(), err error) {
	if unlock = func() {}; path != "" {
		if unlock, err = fileutil.LockFile(path + ".lock"); err != nil {
			return nil, nil, fmt.Errorf("lock checkpoint %s, which another import may hold (--checkpoint chooses another path): %w", path, err)
		}
	}
	if c, err = OpenCheckpoint(path, clusterID, ""); err != nil {
		unlock()
		return nil, nil, err
	}
	return c, unlock, nil
}

func computeFileChecksum(data []byte) string { return fmt.Sprintf("%016x", xxhash.Sum64(data)) }

// checkIntegrity checks data, from which c was decoded.
func (c *Checkpoint) checkIntegrity(data []byte) error {
	expected := c.FileChecksum
	if expected == "" { // Only an unknown member distinguishes a damaged name from a file of an earlier release.
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		return decoder.Decode(new(Checkpoint))
	}
	member := fmt.Appendf(nil, `,"file_checksum":%q`, expected)
	if actual := computeFileChecksum(bytes.Replace(bytes.TrimSpace(data), member, nil, 1)); actual != expected {
		return fmt.Errorf("its checksum is %s, expected %q", actual, expected)
	}
	return nil
}

// skipRecords reads the records that are already written and checks that they are unchanged.
func (c *Checkpoint) skipRecords(ctx context.Context, source Source) error {
	if c.SourceID != "" {
		return nil
	}
	var position Position
	for position.RecordCount < c.RecordCount {
		record, err := source.ReadRecord()
		if err == io.EOF {
			break
		} else if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return err
		}
		position.addRecord(record)
	}
	if position != c.Position {
		return c.newMismatchError(c.RecordCount)
	}
	return nil
}

func (c *Checkpoint) newMismatchError(recordCount int64) error {
	return fmt.Errorf("the first %d records differ from those already written; delete %s to start from the first record", recordCount, c.path)
}

// writeFile makes the checkpoint durable, unless it has no path.
func (c *Checkpoint) writeFile() error {
	if c.path == "" {
		return nil
	}
	c.FileChecksum = ""
	data, err := json.Marshal(c)
	if c.FileChecksum = computeFileChecksum(data); err == nil {
		err = fileutil.ReplaceFile(c.path, func(writer io.Writer) error { return json.NewEncoder(writer).Encode(c) })
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint (--checkpoint chooses another path): %w", err)
	}
	return nil
}

// RemoveFile deletes the stored checkpoint, if there is one.
func (c *Checkpoint) RemoveFile() error {
	if err := os.Remove(c.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
