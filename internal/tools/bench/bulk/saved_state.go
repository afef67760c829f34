package bulk

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

const (
	stateChunkBytes = 256 << 10
	// maxChunkRequests bounds the chunks that are in flight.
	maxChunkRequests = 32
)

// SavedState describes a dataset that is fully loaded into a cluster. It is stored there too, so
// every load machine finds it, and a copy of the servers' data includes it.
type SavedState struct {
	// RunCount is the number of runs that have started to trade.
	RunCount uint64 `json:"run_count"`
	// ChunkCount is the number of keys that hold the dataset's EncodeChanges. It is 0 from the
	// start of a run until its outcome is known.
	ChunkCount int `json:"chunk_count"`
}

func getChunkKey(dataset *workload.Dataset, index int) string {
	return fmt.Sprint(dataset.GetStateKey(), "/", index)
}

// ReadState returns the state of dataset, or nil if it is not fully loaded.
func (s *Session) ReadState(ctx context.Context, dataset *workload.Dataset) (state *SavedState, err error) {
	result, err := s.Commit(ctx, client.NewTxn().Get(dataset.GetStateKey()))
	if err == nil && result.Operations[0].Found {
		err = json.Unmarshal(result.Operations[0].Value, &state)
	}
	return state, err
}

// ReadChanges returns the changes that were saved with state.
func (s *Session) ReadChanges(ctx context.Context, dataset *workload.Dataset, state *SavedState) ([]byte, error) {
	chunks := make([][]byte, state.ChunkCount)
	err := visitChunks(ctx, len(chunks), func(ctx context.Context, index int) error {
		result, err := s.Commit(ctx, client.NewTxn().Get(getChunkKey(dataset, index)))
		if err == nil {
			chunks[index] = result.Operations[0].Value
		}
		return err
	})
	return slices.Concat(chunks...), err
}

// WriteState saves the state of dataset. changes is nil if they are unknown, and may
// replace only unknown ones.
func (s *Session) WriteState(ctx context.Context, dataset *workload.Dataset, runCount uint64, changes []byte) error {
	chunks := slices.Collect(slices.Chunk(changes, stateChunkBytes))
	if err := visitChunks(ctx, len(chunks), func(ctx context.Context, index int) error {
		_, err := s.Commit(ctx, client.NewTxn().Put(getChunkKey(dataset, index), chunks[index]))
		return err
	}); err != nil {
		return err
	}
	encoded, err := json.Marshal(SavedState{RunCount: runCount, ChunkCount: len(chunks)})
	if err == nil {
		_, err = s.Commit(ctx, client.NewTxn().Put(dataset.GetStateKey(), encoded))
	}
	return err
}

func visitChunks(ctx context.Context, chunkCount int, visit func(ctx context.Context, index int) error) error {
	requests, ctx := errgroup.WithContext(ctx)
	requests.SetLimit(maxChunkRequests)
	for index := range chunkCount {
		requests.Go(func() error { return visit(ctx, index) })
	}
	return requests.Wait()
}
