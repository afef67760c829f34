package snapshot

// A small snapshot is split into about minRangeCount ranges, and a large one into about maxRangeCount. Each range has tables of its own.
const minRangeCount, maxRangeCount = 128, 2048

// Sizes holds the units of a copy.
type Sizes struct {
	// ChunkBytes is the size at which a chunk ends. It must be equal on all peers, because a part ends with a chunk.
	ChunkBytes int
	// A range has at least MinRangeBytes. One of over PartBytes is verified in parts of that size.
	MinRangeBytes, PartBytes int64
	// TableBytes is the size at which a table ends.
	TableBytes uint64
}

// DefaultSizes are the sizes of a server.
var DefaultSizes = Sizes{ChunkBytes: 1 << 20, MinRangeBytes: 256 << 10, PartBytes: 64 << 20, TableBytes: 32 << 20}

// GetRangeBytes returns the size of a range of a snapshot of totalBytes.
func (s Sizes) GetRangeBytes(totalBytes int64) int64 {
	return max(min(totalBytes/minRangeCount, s.PartBytes), totalBytes/maxRangeCount, s.MinRangeBytes)
}
