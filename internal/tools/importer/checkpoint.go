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
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/server/storage"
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
	Position
	// PendingRequests holds the first key of each batch that may have been sent and has no result.
	// A paused node can apply such a batch long after the command has ended.
	PendingRequests map[client.RequestID][]byte `json:"pending_requests,omitempty"`
	// FileChecksum covers the fields above. Earlier releases wrote none.
	FileChecksum string `json:"file_checksum,omitempty"`

	path string
	// copyPath, if not "", is a temporary checkpoint in which imports with another path find the PendingRequests.
	copyPath        string
	reportCopyError func(error)
	// isImport makes Load also revoke the requests in abandoned temporary checkpoints.
	isImport bool
	// unlockTemporary, if not nil, lets other imports revoke the PendingRequests.
	unlockTemporary func()
	// During a load, mutex guards the fields above and updateCount.
	mutex       sync.Mutex
	updateCount int
	// saveMutex guards the file, which holds savedUpdateCount updates.
	saveMutex        sync.Mutex
	savedUpdateCount int
}

// OpenCheckpoint reads the checkpoint at path, or returns an empty one if there
// is no such file. With path "" the checkpoint is not stored.
func OpenCheckpoint(path, clusterID, sourceID string) (*Checkpoint, error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return &Checkpoint{Version: checkpointVersion, ClusterID: clusterID, SourceID: sourceID, path: path}, nil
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

func (c *Checkpoint) updateFileChecksum() error {
	c.FileChecksum = ""
	data, err := json.Marshal(c)
	c.FileChecksum = fmt.Sprintf("%016x", xxhash.Sum64(data))
	return err
}

// checkIntegrity checks data, from which c was decoded.
func (c *Checkpoint) checkIntegrity(data []byte) error {
	expected := c.FileChecksum
	if expected == "" { // Only an unknown member distinguishes a damaged name from a file of an earlier release.
		decoder := json.NewDecoder(bytes.NewReader(data))
		decoder.DisallowUnknownFields()
		return decoder.Decode(new(Checkpoint))
	}
	if err := c.updateFileChecksum(); err != nil || c.FileChecksum == expected {
		return err
	}
	return fmt.Errorf("its checksum is %s, expected %q", c.FileChecksum, expected)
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
		return fmt.Errorf("the first %d records differ from those already written; delete %s to start from the first record", c.RecordCount, c.path)
	}
	return nil
}

// saveUpdate calls update and makes its effect durable. Concurrent calls share one write.
func (c *Checkpoint) saveUpdate(update func()) error {
	c.mutex.Lock()
	update()
	c.updateCount++
	updateCount := c.updateCount
	c.mutex.Unlock()

	c.saveMutex.Lock()
	defer c.saveMutex.Unlock()
	if c.path == "" || c.savedUpdateCount >= updateCount {
		return nil
	}
	var data bytes.Buffer
	c.mutex.Lock()
	updateCount = c.updateCount
	err := errors.Join(c.updateFileChecksum(), json.NewEncoder(&data).Encode(c))
	c.mutex.Unlock()
	if err == nil {
		err = c.writeFiles(data.Bytes())
	}
	if err != nil {
		return fmt.Errorf("save the checkpoint (--checkpoint chooses another path): %w", err)
	}
	c.savedUpdateCount = updateCount
	return nil
}

func (c *Checkpoint) writeFiles(data []byte) error {
	writeData := func(writer io.Writer) error {
		_, err := writer.Write(data)
		return err
	}
	var copier sync.WaitGroup
	defer copier.Wait()
	if c.copyPath != "" {
		copier.Go(func() {
			if err := storage.ReplaceFile(c.copyPath, writeData); err != nil {
				c.reportCopyError(err)
			}
		})
	}
	return storage.ReplaceFile(c.path, writeData)
}

// RemoveFile deletes the stored checkpoint, if there is one.
func (c *Checkpoint) RemoveFile() error {
	if err := os.Remove(c.path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
