package apicodec

import (
	"fmt"
	"math"
	"time"

	"github.com/forestamp/forestamp/internal/txn"
	pb "github.com/forestamp/forestamp/proto/forestamp/v1"
)

const snapshotTag = 5<<3 | bytesField

var snapshotFields = new(pb.SnapshotRead).ProtoReflect().Descriptor().Fields()

// appendSnapshot appends that field of a CommitRequest. It rounds the bound down, but not to 0, which selects none.
func appendSnapshot(data []byte, snapshot *txn.SnapshotRead) []byte {
	data, offset := beginMessage(data, 5)
	if snapshot.MaxStaleness > 0 {
		data = appendVarint(data, 1, uint64(min(max(snapshot.MaxStaleness.Milliseconds(), 1), math.MaxUint32)))
	}
	return endMessage(appendFlag(appendString(data, 2, snapshot.MinPosition.String()), 3, snapshot.LocalOnly), offset)
}

// decodeSnapshot merges an encoded SnapshotRead into request, apart from the text of its position.
func decodeSnapshot(message []byte, request *txn.Request, minPosition *string) error {
	if request.Snapshot == nil {
		request.Snapshot = new(txn.SnapshotRead)
	}
	r := fieldReader{data: message}
	for r.readField() {
		switch r.tag {
		case 1<<3 | varintField:
			request.Snapshot.MaxStaleness = time.Duration(uint32(r.varint)) * time.Millisecond
		case 2<<3 | bytesField:
			*minPosition = r.getText("min_position")
		case 3<<3 | varintField:
			request.Snapshot.LocalOnly = r.varint != 0
		default:
			r.rejectField(snapshotFields)
		}
	}
	if r.err != nil {
		return fmt.Errorf("snapshot: %w", r.err)
	}
	return nil
}

func (r *fieldReader) getMicroseconds() time.Duration {
	return time.Duration(min(r.varint, math.MaxInt64/uint64(time.Microsecond))) * time.Microsecond
}
