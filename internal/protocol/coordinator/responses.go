package coordinator

import (
	"github.com/forestamp/forestamp/internal/txn"
)

const (
	// costUnitBytes of a request or a response cost as much as a small call.
	costUnitBytes = 4096
	// baseResponseWindow is the cost of the responses that may be awaited without evidence that
	// the cluster can supply them.
	baseResponseWindow = 16 << 20 / costUnitBytes
	minResponseWindow  = 1 << 20 / costUnitBytes
	sizeCacheLength    = 1024
	// averageWeight is the number of responses that the average mostly consists of.
	averageWeight = 64
)

// responseSizes predicts the size of a response, which a request of a few bytes does not tell. It
// remembers the partitions that had large outputs, so that those do not raise the cost of others.
type responseSizes struct {
	// cache is indexed by a part of the partition's hash.
	cache [sizeCacheLength]partitionOutput
	// average is the size of the output of a get and of a scan in the other partitions.
	average [2]float64
}

type partitionOutput struct {
	hash uint64
	size int
}

// outputShape is what the size of a response is predicted from.
type outputShape struct {
	count int    // Of gets and scans.
	kind  int    // 1 if there is a scan.
	hash  uint64 // Of the kind and of the partition of the first scan, or else of the first key.
}

func getOutputShape(plan *txn.Plan) (shape outputShape) {
	for i := range plan.Operations {
		if kind := plan.Operations[i].Kind; kind == txn.Get || kind == txn.Scan {
			shape.count++
		}
	}
	if len(plan.Scans) > 0 {
		shape.kind, shape.hash = 1, plan.Scans[0].Partition+1
	} else if shape.count > 0 {
		shape.hash = plan.Keys[0].Partition
	}
	return shape
}

// estimateCost returns 0 if the response is likely to be small.
func (s *responseSizes) estimateCost(shape outputShape) int {
	if shape.count == 0 {
		return 0
	}
	size := int(s.average[shape.kind])
	if known := &s.cache[shape.hash%sizeCacheLength]; known.hash == shape.hash {
		size = known.size
	}
	return min(size*shape.count, txn.MaxReadBytes) / costUnitBytes
}

func (s *responseSizes) recordResponse(shape outputShape, size int) {
	if shape.count == 0 {
		return
	}
	known, average := &s.cache[shape.hash%sizeCacheLength], &s.average[shape.kind]
	if known.hash != shape.hash {
		*average += (float64(size/shape.count) - *average) / averageWeight
	}
	if known.hash == shape.hash || size >= costUnitBytes {
		*known = partitionOutput{shape.hash, size / shape.count}
	}
}
