package bulk

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"
)

// maxBatchCount bounds the batches in progress.
const maxBatchCount = 256

// Batcher collects elements into batches and processes them concurrently. A
// batch has the keys of one replica group, so that its replicas alone receive it
// and need no other group's report.
type Batcher[T any] struct {
	ctx        context.Context
	tasks      *errgroup.Group
	process    func(context.Context, []T) error
	maxCount   int
	maxBytes   int
	batches    map[int][]T // By replica group.
	byteCounts map[int]int
}

// NewBatcher returns a Batcher that passes a batch to process when it has
// maxCount elements or at least maxBytes.
func NewBatcher[T any](ctx context.Context, maxCount, maxBytes int, process func(context.Context, []T) error) *Batcher[T] {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxBatchCount)
	return &Batcher[T]{ctx: ctx, tasks: tasks, process: process, maxCount: maxCount, maxBytes: maxBytes, batches: map[int][]T{}, byteCounts: map[int]int{}}
}

// AddElement adds an element of a replica group. It returns false once a batch
// has failed or the context has ended.
func (b *Batcher[T]) AddElement(element T, replicaGroup, byteCount int) bool {
	b.batches[replicaGroup] = append(b.batches[replicaGroup], element)
	if b.byteCounts[replicaGroup] += byteCount; b.byteCounts[replicaGroup] >= b.maxBytes || len(b.batches[replicaGroup]) == b.maxCount {
		b.sendBatch(replicaGroup)
	}
	return b.ctx.Err() == nil
}

func (b *Batcher[T]) sendBatch(replicaGroup int) {
	batch := b.batches[replicaGroup]
	delete(b.batches, replicaGroup)
	delete(b.byteCounts, replicaGroup)
	b.tasks.Go(func() error { return b.process(b.ctx, batch) })
}

// FinishBatches processes the remaining elements and returns the first error.
func (b *Batcher[T]) FinishBatches() error {
	cause := context.Cause(b.ctx) // Wait cancels the context.
	for replicaGroup := range b.batches {
		b.sendBatch(replicaGroup)
	}
	return cmp.Or(b.tasks.Wait(), cause)
}
