package importer

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/client"
)

// generatedSource yields recordCount records of getRecord.
type generatedSource struct {
	index, recordCount int
	getRecord          func(index int) Record
}

func (s *generatedSource) ReadRecord() (Record, error) {
	if s.index++; s.index > s.recordCount {
		return Record{}, io.EOF
	}
	return s.getRecord(s.index - 1), nil
}

func newGroupRecord(group, index, valueBytes int) Record {
	for tag := 0; ; tag++ {
		if key := fmt.Sprintf("{%d}%d", tag, index); testLayout.GetKeyGroup(key) == group {
			return Record{key, make([]byte, valueBytes)}
		}
	}
}

func openTestCheckpoint(t *testing.T, path string) *Checkpoint {
	checkpoint, err := OpenCheckpoint(path, "cluster", "")
	require.NoError(t, err)
	return checkpoint
}

func TestCheckpointPassesPartlyFilledBatchesWhileTheSourceBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "checkpoint")
		source := &generatedSource{recordCount: 4, getRecord: func(index int) Record {
			time.Sleep(1600 * time.Millisecond)
			assert.EqualValues(t, index, openTestCheckpoint(t, path).RecordCount)
			return newGroupRecord(min(index, 1), index, index*maxBatchBytes/2)
		}}
		_, err := Load(t.Context(), source, openTestCheckpoint(t, path), Options{Committer: newMockCluster(), Layout: testLayout})
		require.NoError(t, err)
	})
}

func TestOtherGroupsStayNearTheCheckpointOfAStalledGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var batchCount atomic.Int64
		committer := CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
			if batchCount.Add(1) == 1 {
				time.Sleep(time.Minute)
				assert.LessOrEqual(t, batchCount.Load(), int64(4))
			}
			return &client.Result{}, nil
		})
		source := &generatedSource{recordCount: 10, getRecord: func(index int) Record {
			time.Sleep(time.Second)
			return newGroupRecord(min(index, 1), index, maxBatchBytes)
		}}
		_, err := Load(t.Context(), source, openTestCheckpoint(t, filepath.Join(t.TempDir(), "checkpoint")), Options{Committer: committer, Layout: testLayout})
		require.NoError(t, err)
	})
}

func TestConcurrencyLimitsEachGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var inFlightCount atomic.Int64
		committer := CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) {
			assert.LessOrEqual(t, inFlightCount.Add(1), int64(2))
			defer inFlightCount.Add(-1)
			time.Sleep(time.Second)
			return &client.Result{}, nil
		})
		source := &generatedSource{recordCount: 10, getRecord: func(index int) Record { return newGroupRecord(0, index, maxBatchBytes) }}
		_, err := Load(t.Context(), source, new(Checkpoint), Options{Committer: committer, Layout: testLayout, Concurrency: 2})
		require.NoError(t, err)
	})
}

func TestFailedBatchEndsTheLoadWhileTheSourceBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		input, producer := io.Pipe()
		go func() {
			_, _ = io.WriteString(producer, "key,value\n"+strings.Repeat("a,"+strings.Repeat("v", 1000)+"\n", 200)+"b,12") // It fails if the load has ended.
		}()
		timeout := time.AfterFunc(time.Hour, func() { producer.CloseWithError(errors.New("the load has not ended")) })
		defer timeout.Stop()
		source, err := NewSource(input, InputOptions{})
		require.NoError(t, err)
		refusal := errors.New("refused")
		committer := CommitterFunc(func(context.Context, *client.Txn) (*client.Result, error) { return nil, refusal })
		options := Options{Committer: committer, Layout: testLayout, InterruptSource: func() { assert.NoError(t, input.Close()) }}
		recordCount, err := Load(t.Context(), source, new(Checkpoint), options)
		require.EqualError(t, err, `write the batch that begins with key "a": refused`)
		require.Zero(t, recordCount)
	})
}
