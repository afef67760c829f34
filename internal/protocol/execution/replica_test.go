package execution_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/protocol/execution"
	"github.com/forestamp/forestamp/internal/protocol/protocoltest"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
	"github.com/forestamp/forestamp/internal/txn"
)

// replica drives one Executor and one Evaluator on a store in memory. The test
// decides when each storage request completes.
type replica struct {
	*execution.Executor
	context   *protocol.Context
	evaluator *execution.Evaluator

	spaces                     [2]map[string]txn.Row // By state.Space.
	records                    []state.SlotRecord
	appliedSlot, compactedSlot state.Slot

	write           *state.WriteBatch
	reads           []*state.ReadBatch
	recordReads     []*state.RecordRead
	snapshotRegions []int
	loadedBytes     int
}

func newReplica(layout topology.Layout, self topology.NodeID) *replica {
	r := &replica{context: protocoltest.NewContext(layout, self), spaces: [2]map[string]txn.Row{{}, {}}}
	r.context.RequestWindow, r.appliedSlot = requestWindow, r.context.GetEndedSlot()
	r.restartExecutor()
	return r
}

// restartExecutor discards everything but the store.
func (r *replica) restartExecutor() {
	r.Executor, r.evaluator = execution.NewExecutor(r.context, r.appliedSlot), execution.NewEvaluator(r.context)
	r.write, r.reads, r.recordReads = nil, nil, nil
}

// runOnce processes the inputs so far and returns the outgoing messages.
func (r *replica) runOnce(t *testing.T) []protocoltest.Envelope {
	r.Run()
	r.ShareBlockedTasks()
	r.evaluator.Run()
	output := r.Flush()
	if output.Write != nil {
		require.Nil(t, r.write, "a second WriteBatch is outstanding")
		r.write = output.Write
	}
	r.reads, r.recordReads = append(r.reads, output.Reads...), append(r.recordReads, output.RecordReads...)
	r.snapshotRegions = append(r.snapshotRegions, output.SnapshotRegions...)
	return protocoltest.TakeMessages(t, r.context)
}

func (r *replica) handleMessage(envelope protocoltest.Envelope) {
	switch message := envelope.Message.(type) {
	case *wire.Attempt:
		r.HandleLateAttempt(message)
	case *wire.Report:
		if message.Route == wire.RouteEvaluator {
			r.evaluator.HandleReport(message)
		} else {
			r.HandleReport(message)
		}
	case *wire.Dependency:
		r.evaluator.HandleDependency(r.context.Layout.GetGroup(envelope.From), message)
	case *wire.Pull:
		r.HandlePull(envelope.From, message)
	case *wire.RecordRequest:
		r.HandleRecordRequest(envelope.From, message)
	case *wire.Records:
		r.HandleRecords(r.context.Layout.GetRegion(envelope.From), message)
	}
}

// applyWrite makes the outstanding batch visible without reporting it.
func (r *replica) applyWrite() {
	for _, entry := range r.write.Entries {
		r.spaces[entry.Space][entry.Key] = txn.Row{Key: entry.Key, Value: entry.Value, Version: entry.Version}
		if entry.Version == 0 {
			delete(r.spaces[entry.Space], entry.Key)
		}
	}
	maps.DeleteFunc(r.spaces[state.ResultSpace], func(key string, _ txn.Row) bool { return key < r.write.ResultsExpireBefore })
	r.records, r.appliedSlot = append(r.records, r.write.Clone().Records...), r.write.AppliedSlot
}

func (r *replica) reportWrite() {
	r.write = nil
	r.CompleteWrite()
}

func (r *replica) completeRead(index int) {
	batch := r.reads[index]
	r.reads = slices.Delete(r.reads, index, index+1)
	for i, entry := range batch.Entries {
		row := r.spaces[entry.Space][entry.Key]
		batch.Entries[i].Value, batch.Entries[i].Version = row.Value, row.Version
		if entry.MayOmit && (len(row.Value) == txn.MaxValueBytes || (batch.ID+uint64(i))%4 == 0) {
			batch.Entries[i].Value, batch.Entries[i].OmittedBytes = nil, int32(len(row.Value))
		}
		r.loadedBytes += len(batch.Entries[i].Value)
	}
	for i := range batch.Ranges {
		read, byteCount := &batch.Ranges[i], 0
		read.Rows, read.More = scanRows(r.spaces[state.DataSpace], read.Prefix, read.After, read.MaxRows)
		for count, row := range read.Rows {
			if byteCount >= read.MaxBytes {
				read.Rows, read.More = read.Rows[:count], true
				break
			}
			byteCount += len(row.Key) + len(row.Value)
		}
	}
	r.CompleteRead(batch)
}

// completeRecordReads answers each read with at most maxCount records.
func (r *replica) completeRecordReads(maxCount int) {
	for _, read := range r.recordReads {
		read.Compacted = read.After < r.compactedSlot
		for _, record := range r.records {
			if !read.Compacted && record.Slot > read.After && record.Slot <= read.Through {
				if read.Records = append(read.Records, record); len(read.Records) == maxCount {
					read.Through = record.Slot
				}
			}
		}
		r.CompleteRecordRead(read)
	}
	r.recordReads = nil
}
