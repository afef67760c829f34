// Package space decides which writer may take the free space of a disk. It has no I/O.
package space

import (
	"cmp"
	"math"
	"time"
)

const (
	// The headroom is headroomPercent of the disk's size, within these bounds and at most a fifth.
	headroomPercent                    = 4
	minHeadroomBytes, MaxHeadroomBytes = 32 << 20, 1 << 30
	// A large disk is low on space below lowSpaceRowFileCount of the largest row files that it can have. A collection uses
	// half of the free space, and a copy of small rows takes twice their size, so this is twice what one file needs.
	lowSpaceRowFileCount = 8
	// MaxRowFileBytes is the length from which no further row starts in a row file.
	MaxRowFileBytes = 1 << 30
	// A file is closed at 1/TargetRowFileCount of the size of all files, so that most of them can stay open.
	TargetRowFileCount = 1024

	// deletionFillTime is several times the delay with which a coordinator learns the effect of its calls on a disk.
	deletionFillTime = 4 * time.Second

	unlimitedBytes = math.MaxInt64 / 2
)

// Writer is a consumer of disk space. Each leaves its floor free, and also what the writers above it have reserved.
// Those that free space come first. Slot records and metadata are no writers: see GetFlushBytes and the file RESERVE.
type Writer int

const (
	Shrinker Writer = iota
	Collection
	Relocation // The commit of a collection's copies to the ordered index.
	Flush
	Compaction
	Snapshot
	NewData    // Puts, adds and shard moves, which are refused without room.
	Checkpoint // Of the point index. Its files are deleted without room.
	writerCount
)

// Sample is the state of the data directory's file system, and of the reservations. It is zero if that reports no size.
type Sample struct {
	TotalBytes, AvailableBytes int64
	reservedBytes              [writerCount]int64
}

// GetHeadroomBytes returns the free space that writes in flight, deletions and compactions need.
func (s Sample) GetHeadroomBytes() int64 {
	return min(max(s.TotalBytes/100*headroomPercent, minHeadroomBytes), MaxHeadroomBytes, s.TotalBytes/5)
}

// GetLowSpaceBytes returns GetHeadroomBytes, or the space for a collection of the largest row file if that is more.
func (s Sample) GetLowSpaceBytes() int64 {
	return max(s.GetHeadroomBytes(), lowSpaceRowFileCount*min(s.TotalBytes/TargetRowFileCount, MaxRowFileBytes))
}

// GetFloorBytes returns the free space that writer leaves.
func (s Sample) GetFloorBytes(writer Writer) int64 {
	headroomBytes, lowBytes := s.GetHeadroomBytes(), s.GetLowSpaceBytes()
	floors := [writerCount]int64{
		Shrinker:   headroomBytes / 16,
		Collection: s.AvailableBytes / 2,
		Relocation: headroomBytes / 2, // With that, any range can be shrunk.
		Flush:      headroomBytes / 2,
		Compaction: headroomBytes / 4,
		Snapshot:   headroomBytes,
		NewData:    lowBytes,
		Checkpoint: 3 * lowBytes,
	}
	if s.IsReserving(Collection) { // It would otherwise give up its victims as flushes take the space.
		floors[Flush] = lowBytes * 3 / 4
	}
	return floors[writer]
}

// GetBytesAboveFloor is GetRoom without the reservations.
func (s Sample) GetBytesAboveFloor(writer Writer) int64 {
	if s.TotalBytes == 0 {
		return unlimitedBytes
	}
	return s.AvailableBytes - s.GetFloorBytes(writer)
}

// GetRoom returns how many bytes writer may write. It is negative if that many must first be freed.
func (s Sample) GetRoom(writer Writer) int64 {
	roomBytes := s.GetBytesAboveFloor(writer)
	for other, byteCount := range s.reservedBytes[:writer] {
		// A collection frees more than it takes, and yields as the disk fills, so only what can be redone leaves its space.
		if Writer(other) != Collection || writer == Compaction || writer == Checkpoint {
			roomBytes -= byteCount
		}
	}
	return roomBytes
}

// GetSnapshotFloorBytes returns the free space that a snapshot of totalBytes leaves. It suffices to collect the largest row file of that.
func (s Sample) GetSnapshotFloorBytes(totalBytes int64) int64 {
	return max(s.GetFloorBytes(Snapshot), (lowSpaceRowFileCount/2+1)*min(totalBytes/TargetRowFileCount, MaxRowFileBytes))
}

// GetSnapshotRoom is GetRoom with the floor of GetSnapshotFloorBytes.
func (s Sample) GetSnapshotRoom(totalBytes int64) int64 {
	return s.GetRoom(Snapshot) + s.GetFloorBytes(Snapshot) - s.GetSnapshotFloorBytes(totalBytes)
}

// IsReserving reports whether writer holds a reservation.
func (s Sample) IsReserving(writer Writer) bool { return s.reservedBytes[writer] > 0 }

// GetFlushBytes returns the size of the records at which a flush is due. Only a flush
// frees them and their part of the vote log, so they must never fill the disk.
func (s Sample) GetFlushBytes() int64 { return cmp.Or(s.GetHeadroomBytes(), MaxHeadroomBytes) / 8 }

// GetShortage returns how many bytes must be freed whatever the retention. That begins before the disk is low on space.
func (s Sample) GetShortage() int64 {
	return s.GetLowSpaceBytes() + s.GetHeadroomBytes()/4 - s.AvailableBytes
}

// GetDeletionRate returns the bytes per second that the stored results of deletions may take, or 0 without a limit. Nothing frees those
// for resultLifetime, and a result can exceed the row that it deletes. They may take the free space quickly down to a quarter of the
// headroom above the floor of flushes, and that quarter evenly over their lifetime, so that deletions never stop.
func (s Sample) GetDeletionRate(resultLifetime time.Duration) int64 {
	if s.TotalBytes == 0 || s.AvailableBytes >= 2*s.GetLowSpaceBytes() {
		return 0
	}
	headroomBytes := s.GetHeadroomBytes()
	excessBytes, reservedBytes := max(s.AvailableBytes-headroomBytes*3/4, 0), min(headroomBytes/4, s.AvailableBytes/2)
	return max(int64(float64(excessBytes)/deletionFillTime.Seconds()+float64(reservedBytes)/resultLifetime.Seconds()), 1)
}

// GetPinLimit returns the size of the replaced rows that an idle view may keep on a disk in the state Low.
func (s Sample) GetPinLimit() int64 { return s.GetHeadroomBytes() / 4 }
