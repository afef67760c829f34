package simulation

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/history"
	"github.com/forestamp/forestamp/internal/txn"
)

// recorder observes every call at the Node itself, so it also sees the replies
// that a client never receives, and its intervals are the tightest possible.
type recorder struct {
	*cluster
	requests []*request
	byID     map[txn.RequestID]*request
	// storedPositions holds the attempt that has stored the result of each write.
	storedPositions map[txn.RequestID]txn.Position
	answeredSlot    state.Slot   // The highest of any result.
	lastPosition    txn.Position // Of the latest result.
	setupPosition   txn.Position
	// Each of onResult is called once, at the next result of a write.
	onResult []func()
}

func newRecorder(c *cluster) *recorder {
	return &recorder{cluster: c, byID: map[txn.RequestID]*request{}, storedPositions: map[txn.RequestID]txn.Position{}}
}

func (r *recorder) recordSubmission(submitted *call) {
	sent := submitted.request
	if len(sent.calls) == 0 && !sent.reusesID {
		sent.invokeTime = r.now
		r.requests, r.byID[sent.ID] = append(r.requests, sent), sent
	}
	sent.calls, submitted.submitTime, submitted.isRetryOfResult = append(sent.calls, submitted), r.now, sent.result != nil
	if r.options.Log != nil {
		r.logf("call %v on node %d, hedge %v:%s", sent.ID, submitted.process.id, submitted.hedge, formatRequest(&sent.Request))
	}
}

func formatRequest(content *txn.Request) string {
	var text strings.Builder
	for _, c := range content.Conditions {
		fmt.Fprintf(&text, " if(kind %d, %s, %.24q, version %d, integer %d)", c.Kind, c.Key, c.Value, c.Version, c.Integer)
	}
	for _, o := range content.Operations {
		fmt.Fprintf(&text, " do(kind %d, %s, %q, %.24q, delta %d, limit %d)", o.Kind, o.Key, o.Target, o.Value, o.Delta, o.Limit)
		if o.HasOptions() {
			fmt.Fprintf(&text, "(reverse %t, keys only %t, position %t, before %q)", o.Reverse, o.KeysOnly, o.AppendPosition, o.EndBefore)
		}
	}
	return text.String()
}

func (r *recorder) recordReply(answered *call) {
	sent, result := answered.request, answered.reply.Result
	answered.replyTime = r.now
	if result == nil {
		r.logf("reply %v from node %d: error %d, %v", sent.ID, answered.process.id, answered.reply.Err.Code, answered.reply.Err)
		r.checkError(answered)
		return
	}
	r.logf("reply %v from node %d: %+v", sent.ID, answered.process.id, result)
	r.countEvent("result")
	r.answeredSlot = max(r.answeredSlot, state.GetEndedSlot(answered.reply.Trace.SlotEndTime))
	if sent.reusesID {
		r.failf("a different request with the used ID %v gets the result %+v", sent.ID, *result)
	}
	if result.Position.IsZero() {
		r.failf("wrong_position: the result of request %v has none", sent.ID)
	}
	if r.checkSnapshotRead(answered); sent.isAudit {
		r.workload.checkAudit(result)
	}
	if !sent.IsReadOnly() && sent.result != nil && !slices.Equal(sent.result.Versions, result.Versions) {
		r.failf("applied twice: request %v has the results %+v and %+v", sent.ID, *sent.result, *result)
	}
	if sent.result == nil {
		sent.result = result
		r.workload.observeResult(&sent.Request, result)
	}
	if !sent.IsReadOnly() {
		for _, action := range r.onResult {
			action()
		}
		r.onResult = nil
	}
}

func (r *recorder) checkError(answered *call) {
	switch err := answered.reply.Err; err.Code {
	case txn.CodeIDReused:
		r.countEvent("id_reused")
		if !answered.request.reusesID {
			r.failf("request %v has a unique ID and gets the error %q", answered.request.ID, err)
		}
	case txn.CodeFrozen:
		r.checkFrozenError(answered)
	case txn.CodeExpired:
		r.countEvent("expired")
	case txn.CodeUnknown:
		r.countEvent("unknown")
	default:
		r.countEvent("no_effect")
	}
}

func (r *recorder) recordStoredResult(id txn.RequestID, position txn.Position) {
	stored := r.byID[id]
	if stored == nil {
		r.failf("a replica stores a result for request %v, which no client sent", id)
	}
	stored.stored, r.storedPositions[id] = true, position
}

func (c *call) hasNoEffect() bool {
	return c.reply != nil && c.reply.Err != nil && !c.reply.Err.IsOutcomeUnknown()
}

// hasNoEffect reports whether every call of the request was answered with an
// error that promises no effect.
func (r *request) hasNoEffect() bool {
	return len(r.calls) > 0 && !slices.ContainsFunc(r.calls, func(sent *call) bool { return !sent.hasNoEffect() })
}

// isRepeatedReadResult reports whether the call of sent with index has the result of a read attempt that has answered another call
// earlier. That needs a hedge that accepts a copy. The history holds the attempt once, with the earlier end.
func (r *recorder) isRepeatedReadResult(sent *request, index int) bool {
	made := sent.calls[index]
	hasResult := func(c *call) bool { return c.reply != nil && c.reply.Result != nil }
	for otherIndex, other := range sent.calls {
		if !made.acceptsCopy && !other.acceptsCopy || !sent.IsReadOnly() || !hasResult(made) || !hasResult(other) ||
			other.reply.Result.Position != made.reply.Result.Position || cmp.Or(cmp.Compare(other.replyTime, made.replyTime), otherIndex-index) >= 0 {
			continue
		}
		if fmt.Sprint(*other.reply.Result) != fmt.Sprint(*made.reply.Result) { // A decoder may return nil for an empty slice.
			r.failf("one attempt of the read %v has the results %+v and %+v", sent.ID, *other.reply.Result, *made.reply.Result)
		}
		return true
	}
	return false
}

// checkHistory verifies strict serializability, and that the stored results
// match what the clients were told. All replicas must have caught up.
func (r *recorder) checkHistory() {
	calls := history.NewRecorder(history.Source{Name: "simulator"})
	for _, sent := range r.requests {
		if sent.stored && sent.hasNoEffect() {
			r.failf("request %v was reported as not committed and has a stored result", sent.ID)
		}
		if !sent.stored && sent.result != nil && !sent.IsReadOnly() {
			r.failf("lost commit: request %v was acknowledged and has no stored result", sent.ID)
		}
		if expected := r.storedPositions[sent.ID]; sent.stored && sent.result != nil && sent.result.Position != expected {
			r.failf("wrong_position: request %v has the position %v, expected that of its attempt, %v", sent.ID, sent.result.Position, expected)
		}
		for index, made := range sent.calls {
			if r.isRepeatedReadResult(sent, index) {
				continue
			}
			recorded := history.Call{Request: &sent.Request, Start: sent.invokeTime, End: r.now, NotCommitted: made.hasNoEffect()}
			if made.reply != nil {
				recorded.End, recorded.Result = made.replyTime, made.reply.Result
			}
			calls.Record(recorded)
		}
	}
	report, err := calls.Check(history.Options{})
	if err != nil {
		r.failf("the history is malformed: %v", err)
	}
	if report.Violation != nil {
		r.failf("the history is not strictly serializable: %v", report.Violation)
	}
}
