package apicodec

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
)

// NoResultLatency is the latency that a client reports for a request that ended without a result.
const NoResultLatency = math.MaxUint32 * time.Microsecond

// AppendLatencies appends to CommitStreamRequest.latencies_us.
func AppendLatencies(data []byte, latencies []time.Duration) []byte {
	if len(latencies) == 0 {
		return data
	}
	data, offset := beginMessage(data, 15)
	for _, latency := range latencies {
		data = protowire.AppendVarint(data, uint64(min(max(latency, 0), NoResultLatency).Microseconds()))
	}
	return endMessage(data, offset)
}

// VisitLatencies passes each element of CommitStreamRequest.latencies_us to visit.
func VisitLatencies(message []byte, visit func(time.Duration)) error {
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 15<<3 | varintField:
			visit(time.Duration(uint32(r.varint)) * time.Microsecond)
		case 15<<3 | bytesField:
			for packed := r.bytes; len(packed) > 0; {
				value, length := protowire.ConsumeVarint(packed)
				if length < 0 {
					return ErrMalformed
				}
				visit(time.Duration(uint32(value)) * time.Microsecond)
				packed = packed[length:]
			}
		}
	}
	return r.err
}
