package feed

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol/feed"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
)

const (
	// pollInterval separates the reads of a GroupReader that has reached the end of the records, and its rounds over the replicas.
	pollInterval = 50 * time.Millisecond
	// minReadTimeout bounds the time without a byte from a replica. It doubles with each round in which no replica answers, up to host.StreamIdleTimeout.
	minReadTimeout = time.Second
	// A GroupReader leaves a replica whose records end more than maxReplicaLag ago, once it has used it for that long.
	// That exceeds the age of an idle store's applied slot at the first read, and the time until a majority confirms a slot.
	maxReplicaLag = 1500 * time.Millisecond
	// returnInterval is how long it reads in other regions before it tries its own again.
	returnInterval = 30 * time.Second
	// compactionTimeout is how long it waits for a minority that does not answer, once the retention of a majority has ended. It is below unreadyStallTimeout.
	compactionTimeout = 2 * time.Second
	// maxEmptyPageBytes exceeds the message of a page without slots.
	maxEmptyPageBytes = 1 << 10
)

// CompactedError reports that no replica of Group has the changes above After.
type CompactedError struct {
	Group int
	After state.Slot
	// CompactedSlot is the lowest slot above which a replica has all records, or 0 if those are from before format 5.
	CompactedSlot state.Slot
	// IsDisputed is set if replicas retain those changes, but differ in them or may do so up to CompactedSlot.
	IsDisputed bool
}

func (e *CompactedError) Error() string {
	cause := "no longer retains the changes"
	if e.IsDisputed {
		cause = "has replicas that differed, and no majority has confirmed their changes"
	} else if e.CompactedSlot == 0 {
		cause = "has records of a release without a change feed"
	}
	return fmt.Sprintf("group %d %s after %s", e.Group, cause, time.Unix(0, int64(e.After.GetEndTime())).UTC().Format(time.RFC3339Nano))
}

// GroupReader reads the changes of one group from whichever replica has them, preferably in this node's region.
// It holds no cursor, and nothing on a replica but a connection. It is not safe for concurrent use.
type GroupReader struct {
	service *Service
	group   int
	region  int
	stream  net.Conn // To the replica in region, or nil.
	// continuation, if set, is the request that the replica is already answering on stream.
	continuation *feed.Request

	switchedAt, leftAt time.Time // When it chose region, and when it last left its own.
	nextReadAt         time.Time
	// transferCount, if set, counts the arrivals of parts of pages that are not empty.
	transferCount *atomic.Int64
}

// NewGroupReader returns a GroupReader, which the caller must close.
func (s *Service) NewGroupReader(group int) *GroupReader {
	return &GroupReader{service: s, group: group, region: s.getRegion()}
}

// Close releases the connection.
func (r *GroupReader) Close() {
	if r.stream != nil {
		_ = r.stream.Close() // Nothing is unsent.
		r.stream, r.continuation = nil, nil
	}
}

// ReadChanges returns a page that is not compacted, but may be empty. After one that is not full, the next call waits for
// pollInterval. It retries until ctx ends, and fails otherwise only with a *CompactedError.
func (r *GroupReader) ReadChanges(ctx context.Context, request feed.Request) (*feed.Page, error) {
	s := r.service
	if r.region != s.getRegion() && time.Since(r.leftAt) > returnInterval {
		r.switchRegion(s.getRegion())
	}
	regionCount, startedAt := s.host.Layout.RegionCount, time.Now()
	for timeout := minReadTimeout; host.SleepContext(ctx, time.Until(r.nextReadAt)); {
		r.nextReadAt = time.Now().Add(pollInterval)
		compacted, compactedCount, expiredCount := &CompactedError{Group: r.group, After: request.After}, 0, 0
		isPastRetention := s.backend.GetClusterTime()-request.After.GetEndTime() > time.Duration(s.host.GetCluster().RecordRetentionSeconds)*time.Second
		for range regionCount {
			page, err := r.readPage(ctx, request, timeout)
			if err == nil && page.IsDisputed {
				if err := r.compareReplicas(ctx, page); err != nil {
					return nil, err
				}
			}
			if err == nil && !page.IsCompacted {
				r.observePage(page)
				return page, nil
			}
			if err == nil {
				if !page.IsRebuilt || isPastRetention {
					expiredCount++
				}
				if compactedCount++; compacted.CompactedSlot == 0 || page.CompactedSlot != 0 && page.CompactedSlot < compacted.CompactedSlot {
					compacted.CompactedSlot = page.CompactedSlot
				}
			}
			r.switchRegion((r.region + 1) % regionCount)
		}
		if compactedCount == regionCount || 2*expiredCount > regionCount && time.Since(startedAt) > compactionTimeout {
			return nil, compacted
		}
		timeout, r.nextReadAt = min(2*timeout, host.StreamIdleTimeout), time.Now().Add(4*pollInterval)
	}
	return nil, context.Cause(ctx)
}

// observePage chooses the time and the replica of the next read.
func (r *GroupReader) observePage(page *feed.Page) {
	if page.IsFull {
		r.nextReadAt = time.Time{}
	} else if r.service.backend.GetClusterTime()-min(page.Through, page.AppliedSlot).GetEndTime() > maxReplicaLag && time.Since(r.switchedAt) > maxReplicaLag {
		r.switchRegion((r.region + 1) % r.service.host.Layout.RegionCount)
	}
}

func (r *GroupReader) switchRegion(region int) {
	if r.Close(); r.region == r.service.getRegion() {
		r.leftAt = time.Now()
	}
	r.region, r.switchedAt = region, time.Now()
}

func (r *GroupReader) readPage(ctx context.Context, request feed.Request, timeout time.Duration) (_ *feed.Page, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timer := time.AfterFunc(timeout, cancel)
	defer timer.Stop()
	h := r.service.host
	replica := h.Layout.GetNode(r.region, r.group)
	if replica == h.Self {
		return r.service.readLocalPage(ctx, request)
	}
	// Within the region a request costs less than the socket buffers that a slow consumer would fill.
	request.IsStreaming = request.IsStreaming && r.region != r.service.getRegion() && r.service.backend.GetActiveVersion() >= wire.Version6
	if r.continuation != nil && *r.continuation != request {
		r.Close()
	}
	if r.stream == nil {
		if r.stream, err = h.Transport.OpenStream(ctx, replica); err != nil {
			return nil, err
		}
		if _, err := r.stream.Write([]byte{byte(host.ChangeStream)}); err != nil {
			return nil, err
		}
	}
	page, err := exchangeMessages(ctx, &observedStream{Conn: r.stream, onRead: func(totalBytes int) {
		if timer.Reset(timeout); totalBytes > maxEmptyPageBytes && r.transferCount != nil {
			r.transferCount.Add(1)
		}
	}}, request, r.continuation != nil)
	if err != nil {
		return nil, err
	}
	r.continuation = nil
	if next, hasContinuation := request.GetContinuation(page); hasContinuation {
		r.continuation = &next
	}
	return page, nil
}
