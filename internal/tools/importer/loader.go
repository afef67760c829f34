package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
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
	// flushInterval bounds the wait of a partly filled batch, which delays the checkpoint.
	flushInterval = 500 * time.Millisecond
	// No batch is sent over maxCheckpointLag after one that is in flight, which bounds the receipts, or else the records that a resumed load writes again.
	maxCheckpointLag   = 2 * time.Second
	checkpointInterval = time.Second
)

// Record is one key to write.
type Record struct {
	Key   string
	Value []byte
}

// ErrOmitted is returned by a Source with a record that counts in the checkpoint, but must not be written.
var ErrOmitted = errors.New("the record is omitted")

// Source yields records, and io.EOF after the last. It does not reuse their memory.
type Source interface {
	ReadRecord() (Record, error)
}

// Options configures Load.
type Options struct {
	// Committer retries by itself, like a Session or a FencedSession.
	Committer Committer
	// Receipts, if not nil, are those of the checkpoint and of Committer. Without them, a resumed load may write its last records again.
	Receipts *Receipts
	Layout   topology.Layout
	// Concurrency bounds the transactions in flight per replica group.
	Concurrency int
	// BytesPerSecond, if not 0, limits the keys and values for each replica group.
	BytesPerSecond float64
	// InterruptSource, if not nil, makes a blocked ReadRecord fail. It is called, possibly several times, after the load has failed.
	InterruptSource func()
}

// batch is one transaction, on a single group so that no other group logs it.
type batch struct {
	transaction client.Txn
	group       int
	byteCount   int
	sentAt      time.Time
	start       Position   // Before its first record.
	positions   []Position // After each record, if the load has receipts.
	err         error
}

type loader struct {
	Options
	// lock serializes Load and its flusher, which take it in turn while either waits for the cluster.
	lock       chan struct{}
	checkpoint *Checkpoint
	position   Position
	open       []*batch        // By group.
	limiters   []*rate.Limiter // By group.
	unfinished map[*batch]struct{}
	// writers holds the unfinished batch of each key, so that a later record of
	// the same key cannot overtake it.
	writers        map[string]*batch
	finished       chan *batch
	cancelBatches  context.CancelFunc
	inFlight       []*batch // Oldest first.
	inFlightCounts []int    // By group.
	inFlightBytes  int
	savedAt        time.Time
	err            error // The first failure of a batch or of the checkpoint.

	isSourceInterrupted bool
}

// Load writes the records of source that follow the checkpoint, and returns the
// number of records up to which all are written. Of two records with the same key
// the later one prevails. After an error of source, Load finishes the records already
// read. It always waits for the transactions in flight and saves the checkpoint.
func Load(ctx context.Context, source Source, checkpoint *Checkpoint, options Options) (int64, error) {
	options.Concurrency = cmp.Or(options.Concurrency, DefaultConcurrency)
	if options.Concurrency < 1 {
		return 0, errors.New("concurrency must be positive")
	}
	if err := checkpoint.skipRecords(ctx, source); err != nil {
		return 0, err
	}
	gaps, resumedPosition, err := options.Receipts.skipRecords(ctx, source, checkpoint.Position)
	if err != nil {
		return 0, err
	}
	l := &loader{
		Options: options, checkpoint: checkpoint, position: checkpoint.Position,
		open: make([]*batch, options.Layout.GroupCount), unfinished: map[*batch]struct{}{},
		writers: map[string]*batch{}, finished: make(chan *batch, maxInFlightCount),
		lock: make(chan struct{}, 1), inFlightCounts: make([]int, options.Layout.GroupCount),
	}
	for range l.open {
		l.limiters = append(l.limiters, rate.NewLimiter(cmp.Or(rate.Limit(options.BytesPerSecond), rate.Inf), maxBatchBytes+txn.MaxKeyBytes+txn.MaxValueBytes))
	}
	ctx, l.cancelBatches = context.WithCancel(ctx)
	defer l.cancelBatches()
	l.saveCheckpoint()
	l.fillGaps(ctx, gaps, resumedPosition)
	var sourceErr error
	isReading := l.err == nil
	stopFlusher := l.startFlusher(ctx)
	for isReading {
		var record Record
		if record, sourceErr = source.ReadRecord(); sourceErr != nil && sourceErr != ErrOmitted {
			break
		}
		if l.lock <- struct{}{}; sourceErr == nil {
			l.addRecord(ctx, record)
		} else {
			l.position.addRecord(record)
			sourceErr = nil
		}
		l.err = cmp.Or(l.err, context.Cause(ctx))
		isReading = l.err == nil
		<-l.lock
	}
	stopFlusher()
	l.sendOpenBatches(ctx)
	for len(l.inFlight) > 0 {
		l.waitForBatch()
	}
	if sourceErr == io.EOF || l.isSourceInterrupted {
		sourceErr = nil
	}
	if l.saveCheckpoint(); l.Receipts != nil {
		l.err = cmp.Or(l.err, l.Receipts.finishLoad(ctx))
	}
	return checkpoint.RecordCount, errors.Join(sourceErr, l.err)
}

// fillGaps adds the records up to end that the earlier runs have not written.
func (l *loader) fillGaps(ctx context.Context, gaps []unwrittenRecord, end Position) {
	for index := 0; index < len(gaps) && l.err == nil; index++ {
		l.position = gaps[index].start
		l.addRecord(ctx, gaps[index].Record)
	}
	if l.err == nil {
		l.position = end
	}
}

func (l *loader) addRecord(ctx context.Context, record Record) {
	next, maxRecordCount := l.position, txn.MaxOperationCount
	if next.addRecord(record); l.Receipts != nil {
		maxRecordCount-- // The receipt is an operation too.
	}
	group := l.Layout.GetKeyGroup(record.Key)
	for l.err == nil && l.writers[record.Key] != nil && l.writers[record.Key] != l.open[group] {
		l.waitForBatch()
	}
	if l.open[group] == nil {
		l.open[group] = &batch{group: group, start: l.position}
		l.unfinished[l.open[group]] = struct{}{}
	}
	b := l.open[group]
	b.transaction.Put(record.Key, record.Value)
	b.byteCount += len(record.Key) + len(record.Value)
	l.writers[record.Key] = b
	if l.position = next; l.Receipts != nil {
		b.positions = append(b.positions, next)
	}
	if len(b.transaction.Operations) == maxRecordCount || b.byteCount >= maxBatchBytes {
		l.sendBatch(ctx, group)
	}
}

// startFlusher sends the open batches and saves the checkpoint periodically, also while the source blocks.
func (l *loader) startFlusher(ctx context.Context) (stop func()) {
	stopRequests := make(chan struct{})
	go func() {
		for {
			select {
			case <-stopRequests:
				return
			case <-time.After(flushInterval):
			}
			l.lock <- struct{}{}
			l.sendOpenBatches(ctx)
			for len(l.finished) > 0 {
				l.waitForBatch()
			}
			l.saveCheckpoint()
			if l.err != nil && l.InterruptSource != nil {
				l.isSourceInterrupted = true
				l.InterruptSource()
			}
			<-l.lock
		}
	}()
	return func() { stopRequests <- struct{}{} }
}

func (l *loader) sendOpenBatches(ctx context.Context) {
	for group, b := range l.open {
		if b != nil {
			l.sendBatch(ctx, group)
		}
	}
}

func (l *loader) sendBatch(ctx context.Context, group int) {
	for l.isAtInFlightLimit(group) || l.isCheckpointLagging() || len(l.finished) > 0 {
		l.waitForBatch()
	}
	b := l.open[group]
	if l.err == nil && l.limiters[group].WaitN(ctx, b.byteCount) != nil {
		l.err = cmp.Or(context.Cause(ctx), context.DeadlineExceeded)
	}
	var receiptKey string
	if l.err == nil && l.Receipts != nil {
		receiptKey, l.err = l.Receipts.reserveRow(group, b.positions[len(b.positions)-1].RecordCount)
	}
	if l.err != nil {
		return
	}
	l.open[group], l.inFlight, b.sentAt = nil, append(l.inFlight, b), time.Now()
	l.inFlightCounts[group]++
	l.inFlightBytes += b.byteCount
	go func() {
		if receiptKey == "" {
			_, b.err = l.Committer.Commit(ctx, &b.transaction)
		} else {
			_, b.err = l.Receipts.session.commitBatch(ctx, b.transaction.Operations, func(count int) client.Operation {
				return client.Operation{Kind: client.OperationPut, Key: receiptKey, Value: encodeReceipt(b.positions[:count])}
			})
		}
		l.finished <- b
	}()
}

// isAtInFlightLimit reports whether a batch of group must wait. Batches above maxBatchBytes get no more memory than those of that size.
func (l *loader) isAtInFlightLimit(group int) bool {
	maxInFlightBytes := min(l.Layout.GroupCount*max(l.Concurrency, DefaultConcurrency), maxInFlightCount) * maxBatchBytes
	return l.inFlightCounts[group] == l.Concurrency || len(l.inFlight) == maxInFlightCount || l.inFlightBytes >= maxInFlightBytes
}

// isCheckpointLagging reports whether the oldest batch in flight was sent over maxCheckpointLag ago.
func (l *loader) isCheckpointLagging() bool {
	return len(l.inFlight) > 0 && l.checkpoint.path != "" && time.Since(l.inFlight[0].sentAt) > maxCheckpointLag
}

// waitForBatch returns when a batch has finished, or else after flushInterval.
func (l *loader) waitForBatch() {
	select {
	case b := <-l.finished:
		l.finishBatch(b)
	case <-time.After(flushInterval):
	}
	if time.Since(l.savedAt) >= checkpointInterval {
		l.saveCheckpoint()
	}
}

func (l *loader) finishBatch(b *batch) {
	l.inFlight = slices.DeleteFunc(l.inFlight, func(other *batch) bool { return other == b })
	l.inFlightCounts[b.group]--
	l.inFlightBytes -= b.byteCount
	if b.err != nil {
		l.err = cmp.Or(l.err, fmt.Errorf("write the batch that begins with key %q: %w", b.transaction.Operations[0].Key, b.err))
		l.cancelBatches()
		return
	}
	delete(l.unfinished, b)
	for i := range b.transaction.Operations {
		delete(l.writers, b.transaction.Operations[i].Key)
	}
}

func (l *loader) saveCheckpoint() {
	position := l.position
	for b := range l.unfinished {
		if b.start.RecordCount < position.RecordCount {
			position = b.start
		}
	}
	if position != l.checkpoint.Position || l.savedAt.IsZero() {
		l.checkpoint.Position = position
		l.err = cmp.Or(l.err, l.checkpoint.writeFile())
	}
	l.savedAt = time.Now()
}
