package simulation

import (
	"fmt"
	"strconv"

	"github.com/forestamp/forestamp/internal/txn"
)

// FirstRangeSeed is the first seed whose clients also send conditions on time and counts, the options of scans,
// and keys with a position.
const FirstRangeSeed = 3_000_000_000

// DeletionSeedOffset is added to FirstRangeSeed, or to the first seed of a later range, for clients that also send DeletePrefix.
const DeletionSeedOffset = 500_000_000

// drawDeadline returns a time, in microseconds, on either side of which a request that is sent now may commit.
func (w *workload) drawDeadline() int64 {
	deadline := startTime + w.now + w.drawLogUniform(millisecond, 500*millisecond)
	return deadline.Truncate(txn.SlotWidth).Microseconds() + w.Int64N(2)
}

func (w *workload) drawTimeBound() txn.Condition {
	return txn.Condition{Kind: drawElement(w.scheduler, txn.CommitBefore, txn.CommitBefore, txn.CommitNotBefore), Integer: w.drawDeadline()}
}

// extendTrade adds an expiry or a history row. Neither has a scan, so the evaluator can take the trade.
func (w *workload) extendTrade(trade *txn.Request) {
	if w.drawBool(0.4) {
		trade.Conditions = append([]txn.Condition{w.drawTimeBound()}, trade.Conditions...)
	}
	if w.drawBool(0.2) {
		trade.Operations = append(trade.Operations, txn.Operation{Kind: txn.Put, Key: trade.Operations[1].Key + "/history/", Value: w.drawValue(), AppendPosition: true})
	}
}

// extendRequest changes some steps of a random request. The result may be invalid.
func (w *workload) extendRequest(request *txn.Request) {
	for i := range request.Conditions {
		switch condition := &request.Conditions[i]; w.IntN(5) {
		case 0:
			*condition = w.drawTimeBound()
		case 1:
			*condition = txn.Condition{Kind: drawElement(w.scheduler, txn.CommitBeforeValue, txn.CommitNotBeforeValue), Key: condition.Key}
		case 2, 3:
			*condition = txn.Condition{Kind: txn.CountAtMost, Key: condition.Key[:len(condition.Key)-w.IntN(2)], Integer: w.Int64N(keysPerPartition)}
		}
	}
	for i := range request.Operations {
		switch operation := &request.Operations[i]; {
		case operation.Kind == txn.Scan:
			if operation.Reverse, operation.KeysOnly = w.drawBool(0.5), w.drawBool(0.3); w.drawBool(0.4) {
				operation.EndBefore = operation.Key + strconv.Itoa(w.IntN(keysPerPartition+1))
			}
		case operation.Kind == txn.Delete && w.profile.DeletesPrefixes:
			operation.Kind, operation.Key = txn.DeletePrefix, operation.Key[:len(operation.Key)-drawElement(w.scheduler, 0, 1, 1)]
			operation.Limit = drawElement(w.scheduler, 0, 0, 1, 2)
		case operation.Kind != txn.Put:
		case w.drawBool(0.2):
			w.valueCount++
			operation.Value = fmt.Appendf(nil, "%d payload%d", w.drawDeadline(), w.valueCount)
		case w.drawBool(0.1):
			operation.Key, operation.AppendPosition = operation.Key+"/", true
		}
	}
}

// countExtensions counts the outcomes that the fixed seeds must reach.
func (w *workload) countExtensions(request *txn.Request, result *txn.Result) {
	for i, condition := range request.Conditions {
		hasFailed := result.Failure == txn.FailureCondition && result.FailedIndex == i
		if condition.Kind >= txn.CommitBefore && (hasFailed || result.IsCommitted()) {
			w.countEvent(fmt.Sprintf("condition_%d_%t", condition.Kind, !hasFailed))
		}
	}
	for i, output := range result.Operations {
		if operation := &request.Operations[i]; operation.AppendPosition {
			w.countEvent("appended_key")
		} else if operation.Reverse && operation.KeysOnly && operation.EndBefore != "" && len(output.Rows) > 1 {
			w.countEvent("scan_with_all_options")
		} else if output.DeletedCount > 0 {
			w.countEvent(fmt.Sprint("deleted_prefix_more_", output.More))
		}
	}
}
