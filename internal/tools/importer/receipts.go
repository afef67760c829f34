package importer

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	minReceiptCount = 32
	// receiptsPerRequest limits a read or deletion of receipts, which usually have about 1 KiB each.
	receiptsPerRequest = 256
)

// ErrUncertainRecords reports that a resumed load cannot tell which records after its checkpoint are written.
var ErrUncertainRecords = errors.New("the interrupted import may have written records after its checkpoint, and writing them again would overwrite later updates of their keys")

// ReceiptOptions configures ReadReceipts.
type ReceiptOptions struct {
	IsSupported   bool // The cluster has activated version 6.
	AllowsRewrite bool // Records whose receipts are missing are written again, instead of ErrUncertainRecords.
}

// Receipts makes a load write each record once, across interruptions. The checkpoint and the cluster cannot be written atomically, so each
// transaction also sets a system row, its receipt, to the numbers of its records. A row is reused once the checkpoint has passed those.
type Receipts struct {
	session    *FencedSession
	checkpoint *Checkpoint
	// lastNumbers holds, by group and row index, the number of the last record that the row may list. Numbers begin with 1.
	lastNumbers [][]int64
	// maxNumber is that of the last record that any run may have written.
	maxNumber int64
	// writtenNumbers and checksums are from the receipts of earlier runs. checksums holds Position.Checksum by Position.RecordCount.
	writtenNumbers map[int64]bool
	checksums      map[int64]uint64
}

// ReadReceipts ends the batches in flight of the earlier runs of checkpoint, and reads which records they have written.
func ReadReceipts(ctx context.Context, session *FencedSession, checkpoint *Checkpoint, options ReceiptOptions) (*Receipts, error) {
	groupCount := max(session.layout.GroupCount, len(checkpoint.ReceiptCounts))
	r := &Receipts{
		session: session, checkpoint: checkpoint, lastNumbers: make([][]int64, groupCount),
		writtenNumbers: map[int64]bool{}, checksums: map[int64]uint64{},
	}
	if !checkpoint.IsExact && checkpoint.ReceiptID == 0 && !options.AllowsRewrite {
		return nil, fmt.Errorf("%w; it kept no receipts, which need version 6 of the command and the cluster", ErrUncertainRecords)
	}
	var readers errgroup.Group
	var mutex sync.Mutex
	for group, count := range checkpoint.ReceiptCounts {
		readers.Go(func() error {
			values, err := r.readGroup(ctx, group, count)
			switch {
			case errors.Is(err, errGroupRemoved) && (checkpoint.IsExact || options.AllowsRewrite):
				return nil
			case errors.Is(err, errGroupRemoved):
				return fmt.Errorf("%w; group %d had their receipts, and has been removed", ErrUncertainRecords, group)
			case err != nil:
				return fmt.Errorf("read the receipts of the interrupted import in group %d: %w", group, err)
			}
			mutex.Lock()
			defer mutex.Unlock()
			return r.addReceipts(group, values)
		})
	}
	if err := readers.Wait(); err != nil {
		return nil, err
	}
	if options.IsSupported && checkpoint.ReceiptID == 0 {
		checkpoint.ReceiptID = rand.Uint64() | 1
	}
	r.updateCheckpoint(false)
	return r, nil
}

// readGroup returns the values of the first count receipts of group, which are empty for absent ones.
func (r *Receipts) readGroup(ctx context.Context, group, count int) ([][]byte, error) {
	switch {
	case count == 0:
		return nil, nil
	case group >= r.session.layout.GroupCount || r.session.layout.IsGroupRemoved(group):
		return nil, errGroupRemoved
	case r.checkpoint.IsExact:
		return make([][]byte, count), nil
	}
	var values [][]byte
	for keys := range slices.Chunk(r.listKeys(group, count), receiptsPerRequest) {
		chunk, err := r.session.readSystemRows(ctx, &r.session.fences[group], keys...)
		if err != nil {
			return nil, err
		}
		values = append(values, chunk...)
	}
	return values, nil
}

func (r *Receipts) listKeys(group, count int) (keys []string) {
	for index := range count {
		keys = append(keys, txn.NewImportReceiptKey(group, r.checkpoint.ReceiptID, index))
	}
	return keys
}

// encodeReceipt returns the checksum of the last of positions, which ascend, and the differences of their record counts.
func encodeReceipt(positions []Position) []byte {
	value, previous := binary.BigEndian.AppendUint64(nil, positions[len(positions)-1].Checksum), int64(0)
	for _, position := range positions {
		value, previous = binary.AppendUvarint(value, uint64(position.RecordCount-previous)), position.RecordCount
	}
	return value
}

func (r *Receipts) addReceipts(group int, values [][]byte) error {
	const checksumBytes = 8
	r.lastNumbers[group] = make([]int64, len(values))
	for index, value := range values {
		var number int64
		for offset := checksumBytes; offset < len(value); {
			difference, byteCount := binary.Uvarint(value[offset:])
			if byteCount <= 0 {
				return fmt.Errorf("receipt %d of group %d is malformed at byte %d", index, group, offset)
			}
			if offset, number = offset+byteCount, number+int64(difference); number > r.checkpoint.RecordCount {
				r.writtenNumbers[number] = true
			}
		}
		if number > r.checkpoint.RecordCount {
			r.checksums[number] = binary.BigEndian.Uint64(value)
			r.lastNumbers[group][index], r.maxNumber = number, max(r.maxNumber, number)
		}
	}
	return nil
}

// unwrittenRecord precedes a record that an earlier run has written.
type unwrittenRecord struct {
	Record
	start Position // Before it.
}

// skipRecords reads source from start to the last record that has a receipt, and returns the records without one, which an earlier run also held in memory.
// It fails if that run had other input, so a load must write no record and no checkpoint before. r may be nil.
func (r *Receipts) skipRecords(ctx context.Context, source Source, start Position) (gaps []unwrittenRecord, end Position, _ error) {
	for end = start; r != nil && end.RecordCount < r.maxNumber; {
		record, err := source.ReadRecord()
		if err == io.EOF {
			return nil, start, r.checkpoint.newMismatchError(r.maxNumber)
		} else if err = errors.Join(err, context.Cause(ctx)); err != nil {
			return nil, start, err
		}
		if !r.writtenNumbers[end.RecordCount+1] {
			gaps = append(gaps, unwrittenRecord{record, end})
		}
		end.addRecord(record)
		if checksum, ok := r.checksums[end.RecordCount]; ok && checksum != end.Checksum {
			return nil, start, r.checkpoint.newMismatchError(end.RecordCount)
		}
	}
	return gaps, end, nil
}

// reserveRow returns the key of the receipt for a batch of group that ends with the record lastNumber, or "" if the cluster has no receipts.
// The stored checkpoint must equal r.checkpoint.
func (r *Receipts) reserveRow(group int, lastNumber int64) (string, error) {
	if r.maxNumber = max(r.maxNumber, lastNumber); r.checkpoint.ReceiptID == 0 {
		return "", nil
	}
	index := slices.IndexFunc(r.lastNumbers[group], func(number int64) bool { return number <= r.checkpoint.RecordCount })
	if index < 0 {
		index = len(r.lastNumbers[group])
		r.lastNumbers[group] = append(r.lastNumbers[group], make([]int64, max(index, minReceiptCount))...)
		r.updateCheckpoint(false)
		if err := r.checkpoint.writeFile(); err != nil {
			return "", err
		}
	}
	r.lastNumbers[group][index] = lastNumber
	return txn.NewImportReceiptKey(group, r.checkpoint.ReceiptID, index), nil
}

func (r *Receipts) updateCheckpoint(isExact bool) {
	r.checkpoint.IsExact, r.checkpoint.ReceiptCounts = isExact, nil
	for _, numbers := range r.lastNumbers {
		r.checkpoint.ReceiptCounts = append(r.checkpoint.ReceiptCounts, len(numbers))
	}
}

// finishLoad follows the last save of the checkpoint. If no record after that may be written, it stores this fact and deletes the receipts.
func (r *Receipts) finishLoad(ctx context.Context) error {
	if r.maxNumber > r.checkpoint.RecordCount {
		return nil
	}
	r.updateCheckpoint(true)
	if err := r.checkpoint.writeFile(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	var deletions sync.WaitGroup
	for group, numbers := range r.lastNumbers {
		for keys := range slices.Chunk(r.listKeys(group, len(numbers)), receiptsPerRequest) {
			deletion := client.NewTxn()
			for _, key := range keys {
				deletion.Delete(key)
			}
			deletions.Go(func() { _, _ = r.session.Commit(ctx, deletion) }) // A receipt that remains only takes space.
		}
	}
	deletions.Wait()
	return nil
}
