package coordinator

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/txn"
)

// A read whose results differ is repeated as a write that changes no key. Every replica evaluates that recheck and
// stores its result, which the digests of package divergence cover. It stays in the queue until it has a result.

const (
	minRecheckInterval = 100 * time.Millisecond
	// recheckTimeout ends the attempts of a recheck that is always refused. The next read of its keys queues it again.
	recheckTimeout = 5 * time.Minute
	// A mismatch beyond these bounds is only counted. Those in the queue nearly always have the same cause.
	maxRecheckCount, maxRecheckBytes = 256, maxAnsweredReadBytes
)

type rechecks struct {
	queue        []*recheck
	size         int
	nextStartAt  time.Duration
	ownCallCount int // Of those without a reply, rechecks or not.
}

type recheck struct {
	cause        wire.Ref
	request      []byte // Its canonical encoding.
	restoreEpoch uint64
	// dueAt is protocol.Never while it has a call.
	dueAt, expiresAt time.Duration
}

// ownToken is the token of a call that the coordinator has itself submitted. Its fields may be nil.
type ownToken struct {
	recheck      *recheck
	releaseCheck *releaseCheck
}

// queueRecheck follows a mismatch of the read with the encoded request.
func (c *Coordinator) queueRecheck(cause wire.Ref, request []byte, restoreEpoch uint64) {
	const idBytes = len(txn.RequestID{})
	r, now := &c.rechecks, c.context.Now
	c.context.Counters[protocol.ReadMismatches]++
	isEqual := func(queued *recheck) bool {
		return queued.restoreEpoch == restoreEpoch && bytes.Equal(queued.request[idBytes:], request[idBytes:])
	}
	if len(r.queue) < maxRecheckCount && r.size < maxRecheckBytes && !slices.ContainsFunc(r.queue, isEqual) {
		r.queue, r.size = append(r.queue, &recheck{cause, slices.Clone(request), restoreEpoch, now, now + recheckTimeout}), r.size+len(request)
	}
}

// startRecheck submits the recheck that has been due for longest, at most one per minRecheckInterval.
func (c *Coordinator) startRecheck() {
	r, now := &c.rechecks, c.context.Now
	if len(r.queue) == 0 {
		return
	}
	next := slices.MinFunc(r.queue, func(a, b *recheck) int { return cmp.Compare(a.dueAt, b.dueAt) })
	if startAt := max(next.dueAt, r.nextStartAt); now < startAt {
		c.context.WakeAt(startAt)
		return
	}
	request := new(txn.Request)
	if err := txn.ParseRequest(request, next.request); err != nil {
		panic(fmt.Sprintf("the request of the read %v is malformed: %v", next.cause, err))
	}
	next.dueAt, r.nextStartAt = protocol.Never, now+minRecheckInterval
	c.context.WakeAt(r.nextStartAt)
	c.submitOwnCall(txn.Call{Token: ownToken{recheck: next}, Request: request, RestoreEpoch: next.restoreEpoch}, uint64(next.cause.Slot), next.cause.ID)
}

// finishRecheck follows the reply to a call of finished, whose error may be nil.
func (c *Coordinator) finishRecheck(finished *recheck, err *txn.Error) {
	r, now := &c.rechecks, c.context.Now
	if err != nil && now < finished.expiresAt {
		finished.dueAt = now + max(err.RetryAfter, minRecheckInterval)
		c.context.WakeAt(finished.dueAt)
		return
	}
	r.queue, r.size = slices.DeleteFunc(r.queue, func(queued *recheck) bool { return queued == finished }), r.size-len(finished.request)
}

// submitOwnCall submits a call with an ownToken. The ID of its request derives from discriminator and cause.
func (c *Coordinator) submitOwnCall(own txn.Call, discriminator uint64, cause wire.AttemptID) {
	own.Request.ID = txn.NewRequestID(time.Unix(0, int64(c.context.ClusterTime)), discriminator, uint64(cause)<<2) // It drops the low 2 bits.
	c.rechecks.ownCallCount++
	c.submitCall(&own)
}

// takeOwnAnswers removes the answers to the coordinator's own calls from those for the driver.
func (c *Coordinator) takeOwnAnswers() {
	if c.rechecks.ownCallCount == 0 {
		return
	}
	c.answers.Stamps = slices.DeleteFunc(c.answers.Stamps, func(stamp txn.Stamp) bool {
		_, isOwn := stamp.Token.(ownToken)
		return isOwn
	})
	c.answers.Replies = slices.DeleteFunc(c.answers.Replies, func(reply txn.Reply) bool {
		own, isOwn := reply.Token.(ownToken)
		if isOwn {
			c.rechecks.ownCallCount--
		}
		if own.recheck != nil {
			c.finishRecheck(own.recheck, reply.Err)
		}
		if own.releaseCheck != nil {
			c.finishReleaseCheck(own.releaseCheck, &reply)
		}
		return isOwn
	})
}
