// Package importer writes a stream of records to a cluster through the public client. It is
// the loader of import, restore and the benchmark.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/time/rate"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// DefaultConcurrency is the default of Options.Concurrency.
const DefaultConcurrency = 256

const (
	// maxBatchBytes ends a batch, which its last record may take past this size.
	maxBatchBytes    = 256 << 10
	maxInFlightCount = 2048
	// maxBatchSpan sends the batch of a group that receives few of the records,
	// after this many records per group, so that it does not delay the checkpoint.
	maxBatchSpan       = 16 * txn.MaxOperationCount
	checkpointInterval = time.Second
)

// Record is one key to write.
type Record struct {
	Key   string
	Value []byte
}

// Source yields records, and io.EOF after the last. It does not reuse their memory.
type Source interface {
	ReadRecord() (Record, error)
}

// Options configures Load.
type Options struct {
	// Committer retries by itself, like a Session.
	Committer Committer
	Layout    topology.Layout
	// Concurrency bounds the transactions in flight per replica group.
	Concurrency int
	// BytesPerSecond, if not 0, limits the keys and values for each replica group.
	BytesPerSecond float64
}

// batch is one transaction, on a single group so that no other group logs it.
type batch struct {
	transaction client.Txn
	byteCount   int
	start       Position // Before its first record.
	err         error
}

type loader struct {
	Options
	checkpoint *Checkpoint
	position   Position
	open       []*batch        // By group.
	limiters   []*rate.Limiter // By group.
	unfinished map[*batch]struct{}
	// writers holds the unfinished batch of each key, so that a later record of
	// the same key cannot overtake it.
	writers       map[string]*batch
	finished      chan *batch
	cancelBatches context.CancelFunc
	inFlightCount int
	savedAt       time.Time
	err           error // The first failure of a batch or of the checkpoint.
}

// Load writes the records of source that follow the checkpoint, and returns the
// number of records up to which all are written. Of two records with the same key
// the later one prevails. After an error of source, Load finishes the records already
// read. It always waits for the transactions in flight and saves the checkpoint.
func Load(ctx context.Context, source Source, checkpoint *Checkpoint, options Options) (int64, error) {
	options.Concurrency = min(cmp.Or(options.Concurrency, DefaultConcurrency)*options.Layout.GroupCount, maxInFlightCount)
	if options.Concurrency < 1 {
		return 0, errors.New("concurrency must be positive")
	}
	if err := checkpoint.skipRecords(ctx, source); err != nil {
		return 0, err
	}
	l := &loader{
		Options: options, checkpoint: checkpoint, position: checkpoint.Position,
		open: make([]*batch, options.Layout.GroupCount), unfinished: map[*batch]struct{}{},
		writers: map[string]*batch{}, finished: make(chan *batch, options.Concurrency),
	}
	for range l.open {
		l.limiters = append(l.limiters, rate.NewLimiter(cmp.Or(rate.Limit(options.BytesPerSecond), rate.Inf), maxBatchBytes+txn.MaxKeyBytes+txn.MaxValueBytes))
	}
	ctx, l.cancelBatches = context.WithCancel(ctx)
	defer l.cancelBatches()
	l.saveCheckpoint()
	var sourceErr error
	for l.err == nil && sourceErr == nil {
		var record Record
		if record, sourceErr = source.ReadRecord(); sourceErr == nil {
			l.addRecord(ctx, record)
			l.err = cmp.Or(l.err, context.Cause(ctx))
		}
	}
	l.sendOpenBatches(ctx)
	for l.inFlightCount > 0 {
		l.waitForBatch()
	}
	if sourceErr == io.EOF {
		sourceErr = nil
	}
	l.saveCheckpoint()
	return checkpoint.RecordCount, errors.Join(sourceErr, l.err)
}

func (l *loader) addRecord(ctx context.Context, record Record) {
	group := l.Layout.GetKeyGroup(record.Key)
	for l.err == nil && l.writers[record.Key] != nil && l.writers[record.Key] != l.open[group] {
		l.waitForBatch()
	}
	if l.open[group] == nil {
		l.open[group] = &batch{start: l.position}
		l.unfinished[l.open[group]] = struct{}{}
	}
	b := l.open[group]
	b.transaction.Put(record.Key, record.Value)
	b.byteCount += len(record.Key) + len(record.Value)
	l.writers[record.Key] = b
	l.position.addRecord(record)
	if len(b.transaction.Operations) == txn.MaxOperationCount || b.byteCount >= maxBatchBytes {
		l.sendBatch(ctx, group)
	}
	if l.position.RecordCount%int64(maxBatchSpan*len(l.open)) == 0 {
		l.sendOpenBatches(ctx)
	}
}

func (l *loader) sendOpenBatches(ctx context.Context) {
	for group, b := range l.open {
		if b != nil {
			l.sendBatch(ctx, group)
		}
	}
}

func (l *loader) sendBatch(ctx context.Context, group int) {
	for l.inFlightCount == l.Concurrency || len(l.finished) > 0 {
		l.waitForBatch()
	}
	b := l.open[group]
	if l.err == nil && l.limiters[group].WaitN(ctx, b.byteCount) != nil {
		l.err = cmp.Or(context.Cause(ctx), context.DeadlineExceeded)
	}
	if l.err != nil {
		return
	}
	l.open[group] = nil
	l.inFlightCount++
	go func() {
		_, b.err = l.Committer.Commit(ctx, &b.transaction)
		l.finished <- b
	}()
}

func (l *loader) waitForBatch() {
	b := <-l.finished
	l.inFlightCount--
	if b.err != nil {
		l.err = cmp.Or(l.err, fmt.Errorf("write the batch that begins with key %q: %w", b.transaction.Operations[0].Key, b.err))
		l.cancelBatches()
		return
	}
	delete(l.unfinished, b)
	for i := range b.transaction.Operations {
		delete(l.writers, b.transaction.Operations[i].Key)
	}
	if time.Since(l.savedAt) >= checkpointInterval {
		l.saveCheckpoint()
	}
}

func (l *loader) saveCheckpoint() {
	position := l.position
	for b := range l.unfinished {
		if b.start.RecordCount < position.RecordCount {
			position = b.start
		}
	}
	l.err, l.savedAt = cmp.Or(l.err, l.checkpoint.savePosition(position)), time.Now()
}
