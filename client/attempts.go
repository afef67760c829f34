package client

import (
	"time"

	"github.com/forestamp/forestamp/internal/format/apicodec"
)

// attempt is one send of a call. Its call is nil once it has ended.
type attempt struct {
	call      *call
	startedAt time.Duration
	// These are the times of its last acknowledgement and of its expected result, if isStamped.
	stampedAt, dueAt  time.Duration
	byteCount         int32
	isStamped         bool
	isHedge           bool // It is a copy of an attempt on another endpoint.
	isHedged          bool // It has such a copy.
	isOriginalStamped bool // See apicodec.Call.
}

// attemptQueue holds the attempts on one stream, in order of tag and of startedAt.
type attemptQueue struct {
	// attempts[i] has tag firstTag+i, and the first has not ended.
	attempts         []attempt
	firstTag         uint64
	outstandingCount int
	unstampedBytes   int
	// No attempt before these tags is unsent, is unstamped, is later than every
	// result so far, or may need a hedge.
	unsentTag, unstampedTag, nextResultTag, unhedgedTag uint64
}

func (q *attemptQueue) addAttempt(call *call, isHedge bool, now time.Duration) (tag uint64) {
	if len(q.attempts) == cap(q.attempts) { // Ended attempts leave at the front, so even a short queue needs room.
		q.attempts = append(make([]attempt, 0, max(2*len(q.attempts), 64)), q.attempts...)
	}
	q.attempts = append(q.attempts, attempt{call: call, startedAt: now, byteCount: int32(len(call.body)), isHedge: isHedge})
	q.outstandingCount++
	q.unstampedBytes += len(call.body)
	return q.firstTag + uint64(len(q.attempts)-1)
}

// getAttempt returns the attempt with tag, or nil if it has ended.
func (q *attemptQueue) getAttempt(tag uint64) *attempt {
	if index := tag - q.firstTag; index < uint64(len(q.attempts)) && q.attempts[index].call != nil {
		return &q.attempts[index]
	}
	return nil
}

// takeAttempt ends the attempt with tag, which must not have ended, and returns its call.
func (q *attemptQueue) takeAttempt(tag uint64) *call {
	taken := q.getAttempt(tag)
	call := taken.call
	if !taken.isStamped {
		q.unstampedBytes -= int(taken.byteCount)
	}
	taken.call = nil
	q.outstandingCount--
	for len(q.attempts) > 0 && q.attempts[0].call == nil {
		q.attempts = q.attempts[1:]
		q.firstTag++
	}
	return call
}

// markStamped applies acknowledgement, and returns the longest time that one of
// its attempts has waited for its first stamp, or 0.
func (q *attemptQueue) markStamped(acknowledgement apicodec.Acknowledgement, now time.Duration) (longestWait time.Duration) {
	endTag := min(acknowledgement.FirstTag+acknowledgement.CallCount, q.firstTag+uint64(len(q.attempts)))
	for tag := max(acknowledgement.FirstTag, q.firstTag); tag < endTag; tag++ {
		stamped := &q.attempts[tag-q.firstTag]
		if stamped.call != nil && acknowledgement.IsResultCopied {
			stamped.call.isResultCopied = true
		}
		if stamped.call != nil && !stamped.isStamped {
			q.unstampedBytes -= int(stamped.byteCount)
			longestWait = max(longestWait, now-stamped.startedAt)
		}
		stamped.isStamped, stamped.stampedAt, stamped.dueAt = true, now, now+acknowledgement.ResultDueIn+time.Duration(stamped.byteCount)*transferTimePerByte
	}
	return longestWait
}

// findAttempt advances *tag to the next attempt that has not ended and matches,
// and returns it or nil.
func (q *attemptQueue) findAttempt(tag *uint64, matches func(*attempt) bool) *attempt {
	for *tag = max(*tag, q.firstTag); *tag-q.firstTag < uint64(len(q.attempts)); *tag++ {
		if found := &q.attempts[*tag-q.firstTag]; found.call != nil && matches(found) {
			return found
		}
	}
	return nil
}

// findUnsentAttempt returns the attempt that the sender takes next, which has unsentTag.
func (q *attemptQueue) findUnsentAttempt() *attempt {
	return q.findAttempt(&q.unsentTag, func(*attempt) bool { return true })
}

func (q *attemptQueue) countUnsent() int {
	return len(q.attempts) - int(max(q.unsentTag, q.firstTag)-q.firstTag)
}

func (q *attemptQueue) findUnstampedAttempt() *attempt {
	return q.findAttempt(&q.unstampedTag, func(a *attempt) bool { return !a.isStamped })
}

// findNextResult returns the first attempt that is later than every result so far.
func (q *attemptQueue) findNextResult() *attempt {
	return q.findAttempt(&q.nextResultTag, func(*attempt) bool { return true })
}
