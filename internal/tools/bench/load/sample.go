package load

import (
	"errors"
	"iter"
	"math"
	"sync"
	"time"

	"github.com/forestamp/forestamp/client"
	"github.com/forestamp/forestamp/internal/tools/bench/workload"
)

// Outcome is how a request ended.
type Outcome uint8

// The outcomes. Only Committed and Rejected are final results; the others have
// infinite latency.
const (
	Unknown     Outcome = iota // The request may have been applied.
	Committed                  // For a read: it returned values.
	Rejected                   // A condition was false.
	Refused                    // Admission control refused the last attempt; no effect.
	Unavailable                // Any other error without effect.
	NotSent                    // The generator found no seller with an available item.
	OutcomeCount
)

// IsFinal reports whether the request has a result.
func (o Outcome) IsFinal() bool { return o == Committed || o == Rejected }

// Kind is the type of a request.
type Kind uint8

// The kinds of requests.
const (
	Trade Kind = iota
	Read
	// RemoteRead is a read after a commit that a load machine sends across the
	// wide-area network. It is checked for correctness but has no ratio.
	RemoteRead
	SnapshotRead
)

// NoCoordinator is the Sample.Coordinator of a request that went to no known node.
const NoCoordinator = -1

// Microseconds is a compact duration.
type Microseconds int32

// convertToMicroseconds rounds up, so that no latency is understated.
func convertToMicroseconds(duration time.Duration) Microseconds {
	return Microseconds(min((duration+time.Microsecond-1)/time.Microsecond, math.MaxInt32))
}

// ToDuration converts m.
func (m Microseconds) ToDuration() time.Duration { return time.Duration(m) * time.Microsecond }

// Sample is the record of one request. It has no pointers, so the garbage
// collector does not scan the samples however many there are.
type Sample struct {
	// Scheduled is the scheduled arrival; it is negative during the warm-up.
	Scheduled time.Duration
	// Trade is valid if Kind is Trade and Outcome is not NotSent, and in a read after a commit.
	Trade workload.Trade
	// Latency runs from Scheduled to the outcome. It includes Lateness, the
	// time from Scheduled until the generator submitted the request.
	Latency, Lateness Microseconds
	// HedgeDelay is 0 if the client sent no hedge.
	HedgeDelay Microseconds
	Staleness  Microseconds // Of a SnapshotRead.
	// These fields copy txn.Trace.
	Headroom, Fsync, VoteWait, ExecutionQueue, ReportWait Microseconds
	FastPath, Remote                                      bool
	StampCount                                            uint8

	RetryCount uint8
	// Coordinator is the replica group of the node of Region to which the client
	// sent the request first, or NoCoordinator.
	Coordinator int16
	Region      uint8
	HotSet      int8 // An index of Scenario.HotSets, or workload.NoHotSet.
	Kind        Kind
	Outcome     Outcome
	// IsStale is set if a read after a commit missed it. The history check finds
	// that too, unless clock uncertainty has widened the two calls until they overlap.
	IsStale bool
}

// setOutcome stores what the client returned.
func (s *Sample) setOutcome(result *client.Result, err error) (delivery client.Delivery) {
	if failure, isFailure := errors.AsType[*client.Error](err); isFailure {
		delivery = failure.Delivery
		switch {
		case failure.OutcomeUnknown:
			s.Outcome = Unknown
		case failure.Code == client.CodeOverloaded:
			s.Outcome = Refused
		default:
			s.Outcome = Unavailable
		}
	} else if err == nil {
		delivery, s.Outcome = result.Delivery, Rejected
		if result.IsCommitted() {
			s.Outcome = Committed
		}
		trace := &result.Trace
		s.Staleness = convertToMicroseconds(result.Staleness)
		s.Headroom, s.Fsync, s.VoteWait = convertToMicroseconds(trace.Headroom), convertToMicroseconds(trace.Fsync), convertToMicroseconds(trace.VoteWait)
		s.ExecutionQueue, s.ReportWait = convertToMicroseconds(trace.ExecutionQueue), convertToMicroseconds(trace.ReportWait)
		s.FastPath, s.Remote, s.StampCount = trace.FastPath, trace.Remote, uint8(min(trace.AttemptCount, math.MaxUint8))
	}
	s.HedgeDelay, s.RetryCount = convertToMicroseconds(delivery.HedgeDelay), uint8(min(delivery.RetryCount, math.MaxUint8))
	return delivery
}

// overflowChunkLength is the number of samples allocated at once after the
// preallocated ones are used.
const overflowChunkLength = 4096

// sampleStore allocates samples at stable addresses.
type sampleStore struct {
	mutex  sync.Mutex
	chunks [][]Sample
}

func newSampleStore(expectedCount float64) *sampleStore {
	samples := make([]Sample, int(expectedCount+6*math.Sqrt(expectedCount)))
	for i := range samples {
		samples[i].HotSet = workload.NoHotSet // The write takes the page faults before the load.
	}
	return &sampleStore{chunks: [][]Sample{samples[:0]}}
}

func (s *sampleStore) allocateSample() *Sample {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if last := s.chunks[len(s.chunks)-1]; len(last) == cap(last) {
		s.chunks = append(s.chunks, make([]Sample, 0, overflowChunkLength))
	}
	last := &s.chunks[len(s.chunks)-1]
	*last = (*last)[:len(*last)+1]
	return &(*last)[len(*last)-1]
}

func (s *sampleStore) visitSamples(yield func(*Sample) bool) {
	for _, chunk := range s.chunks {
		for i := range chunk {
			if !yield(&chunk[i]) {
				return
			}
		}
	}
}

// GetSampleSets returns all samples, those of the warm-up included, in disjoint
// sets. It must not be called before Run has returned.
func (g *Generator) GetSampleSets() (sets []iter.Seq[*Sample]) {
	for _, stream := range g.streams {
		sets = append(sets, stream.samples.visitSamples)
	}
	return sets
}

// GetSamples returns the union of GetSampleSets.
func (g *Generator) GetSamples() iter.Seq[*Sample] {
	return func(yield func(*Sample) bool) {
		for _, set := range g.GetSampleSets() {
			for sample := range set {
				if !yield(sample) {
					return
				}
			}
		}
	}
}
