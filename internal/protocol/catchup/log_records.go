package catchup

import (
	"github.com/forestamp/forestamp/internal/format/wire"
	"github.com/forestamp/forestamp/internal/protocol"
	"github.com/forestamp/forestamp/internal/state"
	"github.com/forestamp/forestamp/internal/topology"
)

// A replica whose store is far behind may keep records in its vote log instead; see ordering's recordLog.
// A chunk has at most one wire.Records, whose Through is the floor of the log. The floors of the chunks ascend,
// except that a chunk omits one that the store has passed.

// chunkRecordBytes is the size at which a chunk accepts no further part. The next votes wait for its write.
const chunkRecordBytes = 1 << 20

// NewLogFetcher returns an idle Fetcher of records for the vote log. It shares context with ordering, and requests no snapshot.
func NewLogFetcher(context *protocol.Context) *Fetcher {
	f := NewFetcher(context)
	f.isForLog = true
	return f
}

// PollAfter is Poll for a replica that needs every record above after.
func (f *Fetcher) PollAfter(after state.Slot) {
	f.Poll(func() Position {
		return Position{Progress: wire.Progress{Awaited: after}, Executed: after, IsStalled: true}
	})
}

// TakeParts removes and joins the parts that follow the slot after, up to chunkRecordBytes. The result may cover no slot.
func (b *Buffer) TakeParts(after state.Slot) *wire.Records {
	joined := NewFloorMarker(after)
	for size := 0; b.HasRecords() && size < chunkRecordBytes; {
		groupCount := b.parts[0].GroupCount
		start, through, records := b.TakeRecords(b.parts[0].Through)
		if start > joined.Through {
			panic("the fetched records are not adjacent")
		}
		if through > joined.Through {
			joined.Through, joined.Records, size = through, append(joined.Records, records...), size+getRecordsSize(records)
			joined.GroupCount = max(joined.GroupCount, groupCount)
		}
	}
	return joined
}

// NewFloorMarker returns the message that names floor, and has no record.
func NewFloorMarker(floor state.Slot) *wire.Records {
	return &wire.Records{After: floor, Through: floor}
}

func decodeChunkRecords(chunk []byte, layout topology.Layout, group int) (*wire.Records, error) {
	frame, err := wire.DecodeLogChunk(chunk, layout, group)
	if err != nil {
		return nil, err
	}
	for _, message := range frame.Messages {
		if records, ok := message.(*wire.Records); ok {
			return records, nil
		}
	}
	return NewFloorMarker(0), nil
}

// GetLogFloor returns the floor that lastChunk names, or 0 if that is nil. A start needs no other chunk whose MaxSlot is below it.
func GetLogFloor(lastChunk []byte, layout topology.Layout, group int) (state.Slot, error) {
	if lastChunk == nil {
		return 0, nil
	}
	records, err := decodeChunkRecords(lastChunk, layout, group)
	if err != nil {
		return 0, err
	}
	return records.Through, nil
}

// ChunkFinder is the part of a vote log from which peers are served.
type ChunkFinder interface {
	// FindChunk is a binary search for the first chunk that satisfies isMatch. It returns nil if none does.
	FindChunk(isMatch func(chunk []byte) (bool, error)) ([]byte, error)
}

// logReader is the RecordReader of a vote log, for one request.
type logReader struct {
	log     ChunkFinder
	through state.Slot
	layout  topology.Layout
	group   int
}

// SelectReader returns the reader of store or of log, whichever request names.
func SelectReader(store RecordReader, log ChunkFinder, request *wire.RecordRequest, layout topology.Layout, group int) RecordReader {
	if request.IsFromLog {
		return logReader{log, request.Through, layout, group}
	}
	return store
}

func (r logReader) GetAppliedSlot() state.Slot { return r.through }

func (r logReader) ReadRecords(read *state.RecordRead) error {
	after := read.After
	for size := 0; after < read.Through && size < read.MaxBytes; {
		logged, err := r.findRecords(after)
		if err != nil {
			return err
		}
		if logged == nil || logged.After > after || logged.GroupCount > r.layout.GroupCount {
			break
		}
		through := min(logged.Through, read.Through)
		for index, record := range logged.Records {
			if record.Slot > after && record.Slot <= through {
				read.Records, size = append(read.Records, record), size+getRecordsSize(logged.Records[index:index+1])
				if size >= read.MaxBytes {
					through = record.Slot
				}
			}
		}
		after = through
	}
	read.Through, read.Compacted = after, after == read.After
	return nil
}

// findRecords returns the records of the first chunk whose floor is above after, or nil.
func (r logReader) findRecords(after state.Slot) (*wire.Records, error) {
	chunk, err := r.log.FindChunk(func(chunk []byte) (bool, error) {
		floor, err := GetLogFloor(chunk, r.layout, r.group)
		return floor > after, err
	})
	if chunk == nil {
		return nil, err
	}
	return decodeChunkRecords(chunk, r.layout, r.group)
}
