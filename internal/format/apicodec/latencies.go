package apicodec

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// NoResultLatency is the latency that a client reports for a request that ended without a result.
const NoResultLatency = math.MaxUint32 * time.Microsecond

// The field numbers of CommitStreamRequest.read_latencies_us and latencies_us.
const readLatenciesField, latenciesField byte = 14, 15

// Latency is an element of either of those fields.
type Latency struct {
	Duration   time.Duration
	IsReadOnly bool
}

// AppendLatencies appends latencies to a CommitStreamRequest.
func AppendLatencies(data []byte, latencies []Latency) []byte {
	for _, latency := range latencies {
		field := latenciesField
		if latency.IsReadOnly {
			field = readLatenciesField
		}
		data = appendVarint(data, field, uint64(min(max(latency.Duration, 0), NoResultLatency).Microseconds()))
	}
	return data
}

// VisitLatencies passes each latency of a CommitStreamRequest to visit.
func VisitLatencies(message []byte, visit func(Latency)) error {
	r := fieldReader{data: message}
	visitValue := func(value uint64) {
		visit(Latency{time.Duration(uint32(value)) * time.Microsecond, r.tag>>3 == readLatenciesField})
	}
	for r.readField() {
		switch r.tag {
		case latenciesField<<3 | varintField, readLatenciesField<<3 | varintField:
			visitValue(r.varint)
		case latenciesField<<3 | bytesField, readLatenciesField<<3 | bytesField:
			for packed := r.bytes; len(packed) > 0; {
				value, length := protowire.ConsumeVarint(packed)
				if length < 0 {
					return ErrMalformed
				}
				visitValue(value)
				packed = packed[length:]
			}
		}
	}
	return r.err
}
