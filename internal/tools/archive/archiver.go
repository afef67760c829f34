package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/forestamp/forestamp/internal/server/admin"
	"github.com/forestamp/forestamp/internal/server/host"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/tools/backup"
	"github.com/forestamp/forestamp/internal/tools/objectstore"
	adminv1 "github.com/forestamp/forestamp/proto/forestamp/admin/v1"
)

const (
	// A segment ends with the first slot after segmentInterval or maxSegmentBytes, before compression.
	segmentInterval = 2 * time.Second
	maxSegmentBytes = 32 << 20
	// The archiver uploads up to maxUploadCount segments at once. While maxQueuedSegmentCount more wait
	// for the storage, it reads nothing, and the cluster's records hold the backlog.
	maxUploadCount, maxQueuedSegmentCount = 4, 5
	// A node sends a heartbeat every 100 ms. The timeout doubles with each round over the nodes without progress.
	minSilenceTimeout, maxSilenceTimeout = 3 * time.Second, time.Minute
	// returnInterval is how long the archiver reads in another region before it tries its own again.
	returnInterval = 5 * time.Minute
	retryDelay     = 200 * time.Millisecond
	// flushTimeout bounds the last writes of an archiver that stops. The next one reads the other changes again.
	flushTimeout = 5 * time.Second
)

// Options configures an Archiver.
type Options struct {
	// BaseInterval is the age of the newest base at which the next begins. With 0 the Archiver takes none.
	BaseInterval time.Duration
	// Retention, if not 0, is the argument of Catalog.Prune.
	Retention time.Duration
	// BaseBytesPerSecond is backup.Options.BytesPerSecond.
	BaseBytesPerSecond uint64
	Logger             *slog.Logger
	// BaseLog receives the progress of base backups.
	BaseLog io.Writer
}

// Archiver copies the changes of a cluster to an archive, and takes and prunes its bases. One goroutine receives, one for
// each segment compresses it, one starts their uploads, one publishes them in order, so that a kill leaves no hole,
// one takes the bases, and one prunes.
type Archiver struct {
	*Archive
	Options
	cluster atomic.Pointer[backup.Cluster]
	// homeRegion is that of the node that has reported the first status.
	homeRegion string
	metrics    metrics
	queue      chan queuedSegment
	// spanStarts receives a signal when the first segment after a start or a gap is stored.
	spanStarts chan struct{}

	// The receiver's open segment. The first completeBytes of data hold the transactions of slots.
	slots         slotRange
	data          []byte
	completeBytes int
	openedAt      time.Time
}

type queuedSegment struct {
	segment
	file chan []byte // Receives the contents once they are compressed.
}

type stagedSegment struct {
	slotRange
	*objectstore.StagedFile
	byteCount int
}

// CheckAccess returns an error if the node that has reported the status of cluster refuses the changes to its certificate.
func CheckAccess(ctx context.Context, cluster backup.Cluster) error {
	index := slices.IndexFunc(cluster.Status.Members, func(member *adminv1.Member) bool { return member.Name == cluster.Status.Reporter })
	if index < 0 || cluster.TLS == nil {
		return nil
	}
	client, err := admin.DialMember(cluster.Status.ClusterId, cluster.Status.Members[index], cluster.TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, minSilenceTimeout)
	defer cancel()
	stream, err := client.ReadChanges(ctx, &adminv1.ReadChangesRequest{})
	if err == nil {
		_, err = stream.Recv()
	}
	if isRefusal(err) {
		return fmt.Errorf("node %s: %s", cluster.Status.Reporter, status.Convert(err).Message())
	}
	return nil
}

func isRefusal(err error) bool {
	return status.Code(err) == codes.PermissionDenied || status.Code(err) == codes.Unauthenticated
}

// NewArchiver opens or creates the archive of cluster at location.
func NewArchiver(ctx context.Context, location string, cluster backup.Cluster, options Options) (*Archiver, error) {
	archive, err := OpenOrCreate(ctx, location, cluster.Status.ClusterId)
	if err != nil {
		return nil, err
	}
	last, err := archive.findLastSlot(ctx)
	if err != nil {
		return nil, err
	}
	a := &Archiver{
		Archive: archive, Options: options, slots: slotRange{last, last},
		queue: make(chan queuedSegment, maxQueuedSegmentCount), spanStarts: make(chan struct{}, 1),
	}
	if index := slices.IndexFunc(cluster.Status.Members, func(member *adminv1.Member) bool { return member.Name == cluster.Status.Reporter }); index >= 0 {
		a.homeRegion = cluster.Status.Members[index].Region
	}
	a.cluster.Store(&cluster)
	a.metrics.startedAt = time.Now()
	a.metrics.archivedSlot.Store(int64(last))
	return a, nil
}

// Run retries every failure but a refusal of its certificate. When ctx ends, it stores the changes that it has received.
func (a *Archiver) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	var workers sync.WaitGroup
	workers.Go(func() { a.writeSegments(ctx) })
	workers.Go(func() { a.maintainBases(ctx) })
	workers.Go(func() { a.applyRetention(ctx) })
	err := a.receiveChanges(ctx)
	close(a.queue)
	cancel()
	workers.Wait()
	return err
}

// listMembers begins with a node of homeRegion. Consecutive nodes are in different regions.
func (a *Archiver) listMembers() []*adminv1.Member {
	cluster := a.cluster.Load().Status
	first := max(slices.IndexFunc(cluster.Members, func(member *adminv1.Member) bool { return member.Name == cluster.Reporter }), 0)
	members := slices.Concat(cluster.Members[first:], cluster.Members[:first])
	first = max(slices.IndexFunc(members, func(member *adminv1.Member) bool { return member.Region == a.homeRegion }), 0)
	return slices.Concat(members[first:], members[:first])
}

var errReturnDue = errors.New("the home region is tried again")

func (a *Archiver) receiveChanges(ctx context.Context) error {
	for timeout := minSilenceTimeout; ; {
		start := a.slots.through
		for _, member := range a.listMembers() {
			err := a.followNode(ctx, member, timeout)
			a.data = a.data[:a.completeBytes]
			a.closeSegment()
			if errors.Is(err, errReturnDue) {
				break
			}
			switch code := status.Code(err); {
			case ctx.Err() != nil:
				return nil
			case isRefusal(err):
				return fmt.Errorf("node %s: %s", member.Name, status.Convert(err).Message())
			case code == codes.OutOfRange:
				a.Logger.Error("the archive has a gap, and later times need a new base backup", "after", formatSlot(a.slots.through), "cause", status.Convert(err).Message())
				a.slots = slotRange{}
				a.metrics.needsBase.Store(true)
			case code == codes.Canceled: // This process has not canceled the call.
				a.Logger.Warn("continuing on another node", "node", member.Name, "error", "the node has stopped")
			default:
				a.Logger.Warn("continuing on another node", "node", member.Name, "error", status.Convert(err).Message())
			}
			if a.slots.through != start {
				timeout = minSilenceTimeout
			}
			host.SleepContext(ctx, retryDelay)
		}
		if a.slots.through == start {
			timeout = min(2*timeout, maxSilenceTimeout)
		}
	}
}

// followNode returns only with an error.
func (a *Archiver) followNode(ctx context.Context, member *adminv1.Member, silenceTimeout time.Duration) error {
	client, err := admin.DialMember(a.ClusterID, member, a.cluster.Load().TLS)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(silenceTimeout, func() { cancel(fmt.Errorf("it has sent nothing for %v", silenceTimeout)) })
	defer timer.Stop()
	stream, err := client.ReadChanges(ctx, &adminv1.ReadChangesRequest{AfterSlot: uint64(a.slots.through)})
	for startedAt := time.Now(); err == nil; timer.Reset(silenceTimeout) {
		var response *adminv1.ReadChangesResponse
		if response, err = stream.Recv(); err == nil {
			timer.Stop()
			err = a.addResponse(response)
		}
		if err == nil && member.Region != a.homeRegion && time.Since(startedAt) > returnInterval {
			return errReturnDue
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

func (a *Archiver) addResponse(response *adminv1.ReadChangesResponse) error {
	if xxhash.Sum64(response.Data) != response.Checksum {
		return fmt.Errorf("a response with %d bytes has a wrong checksum", len(response.Data))
	}
	if state.Slot(response.ThroughSlot) > a.slots.through { // A node that is cut off may have a wrong time, which would hide the lag.
		a.metrics.clockOffset.Store(response.ClusterTimeNs - time.Now().UnixNano())
	}
	if a.data = append(a.data, response.Data...); response.ThroughSlot == 0 {
		return nil
	}
	if a.slots.through, a.completeBytes = state.Slot(response.ThroughSlot), len(a.data); a.slots.after == 0 {
		a.slots.after = a.slots.through
	}
	if len(a.data) >= maxSegmentBytes || time.Since(a.openedAt) >= segmentInterval {
		a.closeSegment()
	}
	return nil
}

// closeSegment queues the open segment, unless that has no slot. It blocks while the queue is full.
func (a *Archiver) closeSegment() {
	if a.slots.through > a.slots.after {
		a.openedAt = time.Now()
		next, data := queuedSegment{newSegment(a.slots), make(chan []byte, 1)}, a.data
		a.queue <- next
		go func() { next.file <- a.encodeSegment(next.slotRange, data) }()
		a.slots.after, a.data, a.completeBytes = a.slots.through, make([]byte, 0, min(len(data), maxSegmentBytes)*5/4), 0
	}
}

// stageSegments passes the queue to staged, and then closes that.
func (a *Archiver) stageSegments(ctx context.Context, staged chan<- stagedSegment) {
	defer close(staged)
	for next := range a.queue {
		file := <-next.file
		staged <- stagedSegment{next.slotRange, objectstore.StageFile(ctx, a.getSegmentPath(next.segment), file), len(file)}
	}
}

// writeSegments empties the queue. After the end of ctx, the first failure or flushTimeout makes it discard the rest.
func (a *Archiver) writeSegments(ctx context.Context) {
	writeContext, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(flushTimeout, cancel) })()
	staged := make(chan stagedSegment, maxUploadCount-2) // Its sender and its receiver hold one each.
	go a.stageSegments(writeContext, staged)
	var previous state.Slot
	for next := range staged {
		for delay := retryDelay; ; delay = min(2*delay, segmentInterval) {
			err := next.Publish(writeContext)
			if err == nil {
				break
			}
			a.Logger.Error("cannot write the changes", "error", err)
			if !host.SleepContext(ctx, delay) {
				cancel()
				next.Close(ctx)
				for later := range staged {
					later.Close(ctx)
				}
				return
			}
		}
		next.Close(ctx)
		a.metrics.archivedSlot.Store(int64(next.through))
		a.metrics.writtenBytes.Add(int64(next.byteCount))
		if next.after != previous {
			a.Logger.Info("archiving the changes", "after", formatSlot(next.after))
			select {
			case a.spanStarts <- struct{}{}:
			default:
			}
		}
		previous = next.through
	}
}
