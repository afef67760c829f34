package votelog

import (
	"math"

	"github.com/klauspost/compress/s2"

	"github.com/forestamp/forestamp/internal/server/storage/disk"
	"github.com/forestamp/forestamp/internal/server/storage/frame"
	"github.com/forestamp/forestamp/internal/state"
)

// ReadChunks returns the data of the retained chunks in order.
func (l *Log) ReadChunks() ([][]byte, error) { return l.ReadChunksFrom(0) }

// ReadChunksFrom is ReadChunks without the chunks whose MaxSlot is below minSlot, except for the last one.
func (l *Log) ReadChunksFrom(minSlot state.Slot) ([][]byte, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return nil, disk.ErrClosed
	}
	chunks := [][]byte{}
	for i := range l.chunks {
		if l.chunks[i].maxSlot >= minSlot || i == len(l.chunks)-1 {
			data, err := l.readData(&l.chunks[i])
			if err != nil {
				return nil, err
			}
			chunks = append(chunks, data)
		}
	}
	return chunks, nil
}

// ReadLastChunk returns nil if the log has no chunk.
func (l *Log) ReadLastChunk() ([]byte, error) {
	chunks, err := l.ReadChunksFrom(math.MaxUint64)
	if len(chunks) == 0 {
		return nil, err
	}
	return chunks[len(chunks)-1], nil
}

// FindChunk implements catchup.ChunkFinder. An Append waits for at most one of its reads.
func (l *Log) FindChunk(isMatch func(chunk []byte) (bool, error)) (match []byte, _ error) {
	for low, high := uint64(0), uint64(math.MaxUint64); ; {
		sequence, data, err := l.readMiddleChunk(low, high)
		if err != nil {
			return nil, err
		}
		if data == nil {
			return match, nil
		}
		switch ok, err := isMatch(data); {
		case err != nil:
			return nil, err
		case ok:
			match, high = data, sequence
		default:
			low = sequence + 1
		}
	}
}

// readMiddleChunk returns the median of the retained chunks with sequence numbers in [low, high), or no data if there is none.
func (l *Log) readMiddleChunk(low, high uint64) (sequence uint64, data []byte, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.closed {
		return 0, nil, disk.ErrClosed
	}
	oldest := l.nextSequence - uint64(len(l.chunks))
	if low, high = max(low, oldest), min(high, l.nextSequence); low >= high {
		return 0, nil, nil
	}
	sequence = low + (high-low)/2
	data, err = l.readData(&l.chunks[sequence-oldest])
	return sequence, data, err
}

func (l *Log) readData(chunk *chunkLocation) ([]byte, error) {
	data, err := chunk.readFrame()
	if err == nil {
		data, err = s2.Decode(nil, data[frame.HeaderBytes+chunkHeaderBytes:])
	}
	if err != nil {
		return nil, l.disk.RecordFailure(frame.NewCorruptionError(chunk.segment.path, chunk.offset, err))
	}
	return data, nil
}
